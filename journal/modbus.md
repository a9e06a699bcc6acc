# The PLC's contract, and libmodbus

## What the PLC must know

The modelled I/O module shares the run's clock. Asking a real PLC for 64-bit wall time would make safety depend on its clock being
set. It shows a free-running 32-bit counter and ages instead, and the controller converts each way to the safe side.

Readings are freely mapped, because they exist already and shadow mode must need no change to the PLC. The control block has one
fixed layout, because someone has to write it anyway, and a command must be one request to be atomic.

## libmodbus 3.1.6, from its source

| finding | consequence |
| --- | --- |
| with `MODBUS_ERROR_RECOVERY_LINK`, `send_msg` repeats a failed send for ever | recovery stays off, and we close after any error |
| each byte restarts the timeout unless the byte timeout is 0 | we set it to 0 |
| a connection attempt that times out leaves `errno` at `EINPROGRESS` | reported as a timeout |
| an unknown baud rate silently becomes 9,600 | the configuration lists the rates |
| it uses `select` | the plant has its own epoll server |

I did not have the Modbus specification at hand. The limits and exception codes agree with libmodbus's header, and the wire
format with pymodbus.

## Two changes 5 s apart

A command is applied a little after its sample, so with true times the guard would refuse every second decision. I rounded the
time of the last change down to its period. The audit of `cluster --io modbus` passed. The first rehearsal did not: 8 of 3,444
commands in one run and 64 of 3,800 in another failed P1, and the two that I traced followed the previous change by one period. A
controller's first sample can come at any point in a period, and its second decision then comes early.

Now a change that was late in its period delays the sample two periods on by as much. The delay adds up over consecutive moves
until one decision is skipped.

## Totalisers

A real meter does not start at 0. Zeroing it at the first boot would put the baseline on the controller's disk, and the loss of that
disk would then log the meter's whole past as a spill. The baseline is a required `offset` in the configuration instead. Resets
are carried on the disk, since they are rare.

## The boot counter in shadow mode

A shadow site may not write, so its counter is on its disk. An epoch derived from the date would leave millions of "missing
epoch" gaps. The site asks the historian for its last epoch, and waits 10 s for the answer.

## Across machines

Lindmere over Modbus at speed 30, with 2,400 controllers on three virtual machines and the plant on a fourth, missed 42% of its
deadlines in the first minute. A sample is three requests where the datagram scheme sends a sixteenth of a packet, and I take the
user-space tunnels to be the limit.

On one machine, three cities of 320 sites spilled 0.6%, 2.6% and 0.4% more than in the simulator. P1 to P3 held in all. P4 held in the
first, and had one violation in each of the others, a release labelled `safety` below the audit's depth for a full site. The
simulator had 8 and 3 of the same kind on that commit, so they come from the law and not from Modbus. Under the earlier control law
the first city had spilled 6.3% more, where eight seeds of the simulator spanned 5.6%.

I repeated the three on a later law, under which the simulator keeps P4 in all of them. The machine had a load of about 100 on 32
cores, and at speed 55 the runs missed 8% to 9% of their deadlines. They spilled 57%, 59% and 19% more than the simulator. P1 to P3
held, and P4 had one violation, in the second city. That cannot separate the law from the overload, so it needs a quiet machine.
