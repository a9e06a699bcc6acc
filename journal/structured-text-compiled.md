# The Structured Text had met no compiler

Neither Debian nor conda-forge has a compiler for IEC 61131-3. matiec, built from its source at dd35fae, refused the program:

| cause | change |
| --- | --- |
| Several names in one element of a structure | One each. |
| A function's call as a statement | `WriteUdint` returns the next offset. |
| An array of function blocks | A function, and a structure for the values that are not retained. |
| An array's element as `VAR_IN_OUT` was accepted, but its C code had lost the index | A copy. |

The program also relied on `DWORD_TO_REAL` to transfer bits, which depends on the system. Settings are now converted by arithmetic.

The generated C code ran behind the Modbus server of `plcs.py`, with a power cycle that kept only the `RETAIN` variables. [plc.md](../docs/plc.md#the-control-block) has the result.
200 random histories of 500 steps, with a gate, a pump and 12,252 applied commands, were compared with `plc_program.py` register by register. They found one difference:
only one start could leave the hour in each scan.

The compiler is not a dependency, so no test repeats this. Repeat it after a change of the program.
