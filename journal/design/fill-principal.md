# The principal of a manual fill

## Problem

An administrator could book a fill under a gateway's source, and the history showed no name. Administrators also load
whole files and run the benchmark, so their fills cannot take a slow path or a larger record.

## Options

| Option | Result |
| --- | --- |
| The name in each record | Up to 65 bytes on a record of 52, and records are encoded before the principal is known. |
| One record per batch that names the principal | A lookup by ID, a filter or a page that starts inside the batch misses it. |
| An index in the unused high bits of the log time | Chosen. No byte and no work per fill: the word was already written once per batch. |

Microseconds need 53 bits until 2255, which leaves a marker bit and 1,024 principals. A fill of any further principal takes
the general path and gets a continuation entry with the name. A replica that sends a record replaces the index by the name,
after the end of the record, where clients of 0.1.0 ignore it.
