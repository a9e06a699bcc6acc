"""A deployment under faults, the record of its clients, and the checks of that record."""
