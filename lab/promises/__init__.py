"""The independent check of the promises. See docs/design/promises.md."""
