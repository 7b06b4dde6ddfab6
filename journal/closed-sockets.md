# A closed socket that reads another file

## Problem

Once, `site snapshot` failed with `SyntaxError: unterminated string literal` in an intact module. Once, a test with sites and replicas in one process hung.
Neither recurred, and we first suspected the virtual machine's disk.

The error's position gave it away. Compiling that file without its first 5 bytes gives the same message, line and column, and 5 bytes are a TLS record's header.
The command had just closed its connection to the coordinator, while the threads that watch for a new leader were still in a request. OpenSSL keeps the number of a
socket's descriptor, and the next `open` got that number. An export could have lost its first bytes in the same way, and a file open for writing could have received a handshake.

## Options

| Option | Verdict |
|---|---|
| No watches in short commands | Leaves abandoned attempts, a stopping site and a `Client` shared by threads. Not built |
| `close` joins the threads | A long poll would delay each command by its duration. Not built |
| **`close` leaves the sockets to the last attempt** | Chosen, in `Connection`, for every caller |

Three processes each opened a link, fetched the study, closed it and at once read a file through four new descriptors, for 60 s.

| | Links | Reads that lost bytes |
|---|---|---|
| Before | About 1,800 | Over 400, nearly all by 5 bytes |
| After | 1,799 | 0 |

The test that hung takes snapshots and stops sites in the process of its replicas, where such a read can take bytes from any socket or pipe. That fits, but the hang was not reproduced.

## A second cause of hangs

A test later hung while it waited for a site process after SIGTERM; a second SIGTERM ended that process cleanly. The site's main thread waited on an event without a timeout.
Python runs a handler only in the main thread, so a signal that reaches another thread, or arrives just before the wait, does not wake it. Sending the signal to another thread's id
reproduces the hang. The wait now ends every half second.
