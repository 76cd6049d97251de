# Documents contradicted each other or the code

All were found by reading. In each the code does what it must or should, so the document was mended, and there is no test. The ids are those of [the list of promises](../promises-checked.md).

| | what was said | what is said now |
|---|---|---|
| N7 | Every later request gets the same GVT or a later one | After etcd is lost, an unfinished run names none. An old disk cannot be told from a current one, so [any number might be too low](../lost-record.md) |
| N18 | A run outlives the loss of a machine | Not that of the first of two, since one of two is no majority and cannot keep two copies |
| N29 | A run stops only for want of machines or copies | Also if four coordinators in a row are lost while it saves nothing, or [one run could end them for ever](../bounds.md) |
| N32 | The token lets its holder submit, read and cancel | It allows all that the API offers, deletion too |
| N33 | A busy cluster gives exit code 2 | It queues the run |
| N34 | Nothing is removed but by `delete` | A study deletes its own earlier iterations |
| | The order of starting does not matter | Nor does it, but with zones the cluster first forms only once all hosts are up |
