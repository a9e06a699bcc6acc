# The PLC's contract, and libmodbus

**Status.** Partly replaced. See [control-block-version-2](control-block-version-2.md) for the control block, [meters](meters.md) for totalisers, and [epochs-and-clocks](epochs-and-clocks.md) for boots.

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

## Totalisers, as first released ([meters.md](meters.md) has what replaced the carry)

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

## The client in the core

A scripted PLC showed four faults: a response from another unit was accepted, a PLC that closes after each response or needs a pause
never gave a sample, and one that shows a write a scan late never booted the controller. No fault seed ran any of that code.

| option | outcome |
| --- | --- |
| keep libmodbus, and wrap retries around it | its TCP check compares the transaction and protocol ids and never the unit (`_modbus_tcp_pre_check_confirmation`; a pull request for it is open), and the simulator could not run it |
| its raw request and response calls | the frame checks would be ours anyway, with a library left to open a socket |
| **frames and checks in `core/plc`, over a link that moves bytes** | one dependency less; the simulator, the cluster and a deployment run the same client |

The checks were read against libmodbus's `check_confirmation` and its RTU backend: function code, exception, byte count, the echo of
a write, CRC low byte first. Ours also checks the length field and the unit. The specification's own text was not available. As a
libmodbus pull request quotes it, the unit id "must be returned with the same value". FluentModbus's tracker says that its server
answers 0 by default, so 0 and 255 stand for each other.

A pause learned from a single timeout would slow a healthy PLC for good, and at a rehearsal's speed 50 ms is half a sample. So it
takes an unanswered follow-up request in two samples in a row, and halves after an hour. A PLC that needs 30 ms costs three samples.

My first link added the response's time on a serial line as its bytes arrived. The test of the RTU timeout failed, rightly: a USB
adapter may deliver the whole frame at once. The link is now told the expected size.

A dead PLC used to stop the whole cycle, uplink included. Now the driver returns a sample without readings, and the site raises
`plc_failure` after 30 s and goes on relaying. On 40 sites the historian showed it after 65 to 75 s, dry or wet, with a tenth or all of
the PLCs dead. My first measurement said 305 to 600 s, which was the simulated historian's commit period.

## Read against libmodbus

The checks of a response (transaction, protocol, function, byte count, a write's address and count, CRC), the limits of 125 and 123
registers, the range of unit ids and the serial settings agree with libmodbus at a9b025d. We also check the unit over TCP, on purpose.

One difference was ours. The gap of 3.5 characters counted from the last byte that we had read. The rest of a refused or late response is never
read, so a request could go out into it, and the response's tail was then taken for the start of the next. The link now listens for the silence.
