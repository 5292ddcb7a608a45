"""The runs of `./run bench stalls`, and their judge."""
