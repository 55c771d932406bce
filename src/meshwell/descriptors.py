"""Keeps files and sockets off the standard descriptors, to which logs and tracebacks go."""

import os

STANDARD_DESCRIPTOR_COUNT = 3


def reserve_standard_descriptors() -> None:
    """Open the null device on each of the descriptors 0 to 2 that is closed."""
    # `open` returns the lowest closed descriptor.
    while (descriptor := os.open(os.devnull, os.O_RDWR)) < STANDARD_DESCRIPTOR_COUNT:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
