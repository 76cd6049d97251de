# Incidents and a project's tables took time by the square of the network

**How it showed.** On 20,000 links, 2,000 tables of one link each took many times as long as one table of them all.

**The cause.** Each table's names were looked for by going through all links. Each link's incidents were then looked for by going through all incidents.

**The fix.** `LinkNames` sorts the hashes of the ids once, and a name is tried only against the links whose ids it could begin with. Incidents are kept in the order of their links.

**The test.** `a_name_is_found_by_a_few_looks_even_if_its_link_came_later`, in `crates/models/traffic/import/src/link_names.rs`, which counts looks and not seconds.

**What is left.** The 2,000 incidents take 3.2 s against 0.5, in an unoptimised build, since the scenario's text is parsed many times. The project takes 2.0 against 1.7.
Each circle, `[[add]]`, `[[signal]]` and table that names a node still goes through the network once.
