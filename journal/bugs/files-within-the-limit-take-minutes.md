# A table of many keys took minutes

**Who found it.** Independent testing under stress.

**How it showed.** A `[files]` of 40,000 keys took 22 s to refuse, and one of 4,000 took 0.1 s.

**The cause.** A table and its asked keys were lists, which were searched for each key.

**The fix.** Both are ordered hash tables, for overrides too.

**The test.** `a_table_of_very_many_keys_is_read_in_linear_time` in `crates/engine/model/tests/scenario.rs`.

**The cost.** The model crate names `indexmap`, which `toml` already brought.
