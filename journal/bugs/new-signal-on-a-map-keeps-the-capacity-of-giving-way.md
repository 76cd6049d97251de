# A new signal on a map keeps the capacity of giving way

**Who found it.** Independent testing of a planner's work.

**How it showed.** A signal cost 260 hours as a project, and 2.6 as a tag of the map. Removing one had the opposite fault.

**The cause, as it was.** The import gives a lane 1,800 an hour if it ends at a signal, and less otherwise. `[[signal]]` changed no capacity.

**The fix.** On a map, an approach's capacity follows its signal, hour by hour, unless the project states one.

**The test.** `crates/cli/tests/end_to_end/drawn/edits.rs` sets drawn projects against imports of the same files, edited alike. [The decision](../edited-alike.md).

**The cost.** A project with a signal or a split looks at each link's class once. No format changes, and imports by release 0.7 are served too.
