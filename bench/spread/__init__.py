"""The lab spread over several machines. docs/operate/fleet.md says how to run it."""
