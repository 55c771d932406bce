"""Stateless numeric kernels. Each has a NumPy twin in the tests."""
