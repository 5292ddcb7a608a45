"""The lab spread over several machines. docs/results.md says how to run it."""
