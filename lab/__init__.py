"""A sealed network of namespaces in which the real programs meet a censor.

See docs/reference/lab.md.
"""
