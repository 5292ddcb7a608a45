"""The parts of `./run bench promises`, and their figures."""
