"""Compares joining an alliance with training alone, on a user's own past transactions."""
