"""Namespaces, gateways and clients for the regression cases. Each case is a process of its own."""
