"""The parts of `./run bench pages`. Each measures one kind of use in a lab of its own."""
