# Three lockouts and a release within seconds, during a partition

**Status.** Open, and only partly traced.

**Found by** `fault_search --partitions`, in 3 of 400 new seeds from 720000000. They fail alike at 9a942366. 720000003 and 720000020 are expected failures in `tests/fault_search`.

| seed | what the operators did | what happened |
| --- | --- | --- |
| 720000003 | One crew locked out at 3,012, 3,050 and 3,076 s, and released at 3,078 s. One of two historians was cut off until 3,063 s, and had crashed meanwhile. | The PLC executed the release at 3,135 s, and still held the second lockout. |
| 720000040 | One crew locked out at 10,139, 10,140 and 10,142 s, and released at 10,145 s. One of three historians was cut off. | The first lockout latched at 10,245 s, after the release. |
| 720000020 | An override followed a release by 8 s while one historian was cut off, and the other then crashed. | The first still had it as `pending` 35 minutes later. |

The first two leave an actuator locked, and none frees one. In both, two historians had probably each taken a lockout of that crew that the other did not know when the release chose its targets. That is read from the times, and not confirmed.

`fault_search --historians --orders` had one more in 640 seeds: in 630002054 a lockout latched after its release, while one historian had no gateways and the other no peer.
