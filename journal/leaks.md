# Leaks

An audit of `ca1633c` found three, each with a reproducer. The tests are in `crates/cli/tests/end_to_end/secrets.rs`.

**Keys in the data folder.** Each host copied the whole credentials folder to `etcd/private`, and left it there.

- Write only `ca.crt` and the member's own pair, as the audit advised. But that key is signed by the authority like any other, so whoever
  got the disk could still act as a machine. Removing it at SIGTERM does nothing for a kill or a power cut.
- Keep the folder in `/dev/shm`. Some containers have none.
- Give etcd its key as a file in memory that it inherits. Chosen. Workers inherit it too, but they can read the credentials anyway.

**Saved runs were open to every user.** Modes at each place that makes a file would have missed the `file://` store, whose files a library makes.
So an agent sets its umask, and closes the folders that it finds. It leaves `--data` itself alone, which may be a shared scratch folder.
Spools and shared memory have no names, and etcd's sockets were already in a closed folder.

**Browsers were to trust `ca.crt`.** Name constraints cannot help, since agents sign for names that a scheduler chooses later. So the command serves
the page on loopback. My first plan had it take the cluster's token. But a page goes on polling after its command has ended, and any user of the machine could then
take the port and collect the token. So the page has its own, in a file in memory. Only its four questions are passed on.

**A token that only reads** is an HMAC of the cluster's token. A second random token could have been revoked by itself, but would have meant a new file
on every machine, and a restart. Every command is a `PUT`, `POST` or `DELETE`, so the method decides.
