"""Evaluates control policies against `passive` on many cities and storms. sweep.py is its command line."""
