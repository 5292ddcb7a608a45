"""The parts of `bench ways_in`."""
