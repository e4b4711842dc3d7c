"""A black-box checker: records what SQL clients send and receive, and checks it against
docs/guarantees.md.
"""
