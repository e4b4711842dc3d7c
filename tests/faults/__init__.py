"""Faults on real processes under load, judged by the history checker."""
