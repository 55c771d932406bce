"""A serverless network that trains one fraud model under local differential privacy."""

from meshwell.descriptors import reserve_standard_descriptors

# Every entry point imports this package before it opens a file.
reserve_standard_descriptors()
