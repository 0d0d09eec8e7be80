"""Clusters, mock servers and fault injection for the tests."""
