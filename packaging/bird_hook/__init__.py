"""The parts of refract-bird-hook."""


class Refusal(Exception):
    """Its text goes to the warden, and so to the operator."""
