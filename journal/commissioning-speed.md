# Speed of commissioning

**Problem.** Lindmere's trials simulate 95 hours, of which 69 are one chain of dependent runs. They took 7.3 s on one thread and 5.3 s on 16.
A step of 43 us cannot be shared by a fork-join, so each thread now advances a subdomain with a halo, for three steps between exchanges.
