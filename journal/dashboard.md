# Serving the dashboard

**Status.** Partly replaced. [logins](logins.md) replaced the key, except for a cluster on loopback.

## Problem

`watch` shares a machine with the historian and perhaps with 2,400 controllers, and 50 viewers must cost them no deadline.
It can also move gates, from a browser that runs other sites' scripts too.

## Server

Debian's cpp-httplib is a shared library, which would end the rule that copying the programs installs them. Boost.Beast is
header-only, and one source file hides it. Pushing over WebSockets was not built: a snapshot of Lindmere is 212 kB, and
polling a shared copy once a second is already cheap. The database is read at most once a second whatever the number of
viewers, the process lowers its own priority, and orders wait for the historian on threads of their own.

Lindmere `cells` as 2,400 processes at speed 10 for 0.1 h, alternately without and with 50 viewers. Each viewer polled the
state and a different site's events every second. The machine was shared, with a load of 40 to 180 on 32 cores.

| viewers | deadlines missed of 172,800 | CPU of `watch`, cores | response p50, s | response p99, s |
| ---: | --- | --- | --- | --- |
| 0 | 0, 0, 0 | | | |
| 50 | 0, 0, 0 | 0.04, 0.06, 0.06 | 0.029, 0.003, 0.002 | 2.8, 0.19, 0.06 |

The slow tail fell with the load (183, 91, 40), as expected at a lowered priority. These runs are short. A site's events take a scan
of the historian's `runs` table, which has no index during a run, so that cost grows with the log and was not measured late
in a storm. It is bounded by one core, since those reads take turns.

## The key

| option | verdict |
| --- | --- |
| no key; `watch` signs what it receives | any local user or web page could lock out a gate |
| the cluster's secret, typed into the form | it derives every link key, and would cross plain HTTP and sit in browsers |
| a cookie after a login | browsers attach cookies to forged requests |
| **a random key for each start, as a bearer token** | forged requests cannot carry it, and a leak ends with the process |

The key now serves only a cluster on loopback; everything else has [logins](logins.md).

Binding to loopback does not stop DNS rebinding, by which a foreign page could read the state. The server therefore answers
only to IP addresses, `localhost` and names given with `--host-name`.

## Time

With the newest record as "now", a dead historian would stop the clock, and no site would ever become silent. The
dashboard reads the cluster's shared clock, which holds nothing of the plant's state.
