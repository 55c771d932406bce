"""Converts what earlier releases stored into the present version."""
