"""C kernels of the workloads and their evaluation."""
