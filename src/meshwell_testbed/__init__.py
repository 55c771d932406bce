"""Workloads, clusters, the simulator and the checker. No learner runs any of this code."""
