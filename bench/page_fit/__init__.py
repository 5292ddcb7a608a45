"""The parts of `bench fit_pages`."""
