# A results folder could have the user's token sent to its author

`run.json` names both the agents and the credentials. With the sender's authority beside a link to the user's token, `status` sent
that token to the sender's server.

A token goes only to a server that the authority beside it vouches for, so it is enough that the two belong together. Recorded
credentials are now used only if their path is absolute, and both files really lie in one folder under their own names. The URLs
in `cluster.json` must be on loopback. The test is `a_folder_cannot_have_the_users_token_sent_to_its_own_server`. The cost is that
someone whose token is a link to another folder must give `--credentials` each time.

**Tried against it.** A server with its own authority recorded all that `status` and `cancel` sent it. The folder named it by
`https://`, `http://` and a bare address, and named the user's own credentials, a link to them, a link to the token, a link to
that link, and a path with `..`, with and without `TIDEWARP_CREDENTIALS` and `TIDEWARP_TOKEN`. The server got its own token, and
never the user's.
