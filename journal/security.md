# Credentials

**The problem.** One folder goes to every machine, often before a scheduler has chosen them. It must satisfy rustls, etcd,
curl and Python, and a run opens about 10,000 connections in its first moments.

**Names.** Tidewarp's own connections verify one fixed name that every certificate carries, whatever they dialled: all
machines hold the same keys, so a host's name proves nothing more. etcd and curl do check the name they dial. Options:

- List the hosts when making the folder, and throw away the authority's key. Then a Slurm job, or one more machine, needs
  new credentials.
- Keep the authority's key in the folder, and have each agent sign a certificate when it starts. Chosen. The key gives
  nothing that `node.key` does not, and signing is too quick to notice.

**Cost**, for both ends of a mutual handshake in memory on one core, as the mean of 1,000:

| keys | key exchange | handshake | making credentials |
|---|---|---|---|
| P-384 | P-384 | 4.4 to 5.9 ms | 4.2 to 4.8 ms |
| P-256 | P-384 | 1.5 ms | 0.21 ms |
| P-256 | X25519 | 0.38 ms | |

I had assumed that the last line was what the libraries do by default. The first is: a debugger showed P-384 in five
stack samples of six. 10,000 handshakes now cost 4 core-seconds over the whole cluster instead of about 50, so I did not
try session resumption or skipping the chain check. Ed25519 was out because browsers must accept the live page.
