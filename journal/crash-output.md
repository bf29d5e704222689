# A crash that waits for its log

**Problem.** A keeper's log goes through a spool, so a full pipe stops nothing. But Go writes a crash's report straight to descriptor 2,
with every goroutine stopped. With a full pipe, a keeper that got SIGABRT neither served nor exited, so nothing restarted it.

| option | why not |
| --- | --- |
| a timer that exits | No Go code runs during a crash. |
| `debug.SetCrashOutput` | It adds a second file, and still writes to descriptor 2. |
| point descriptor 2 at a pipe that the spool reads | The spool has stopped too, so every report is lost, and a long one still blocks. |
| a second process that reads the report | One more process for each node, to keep a report that nobody is reading. |
| **set descriptor 2 not to wait** | chosen |

Only the last was built. The cost is that a report longer than the pipe's room is cut, if its reader is slower than the crash. The cause and the
crashing goroutine come first. The setting belongs to the open pipe, which a shell shares among programs, so on Linux the process
opens its pipe anew. A socket, such as journald's, cannot be opened anew, and is set as it is. The spool writes through a copy that Go polls, so ordinary lines still wait their turn.
Terminals are left alone.
