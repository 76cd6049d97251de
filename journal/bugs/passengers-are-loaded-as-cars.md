# Passengers are loaded as cars

**Who found it.** Independent testing of the importer.

**How it showed.** 500 drivers and 200 passengers made 700 vehicles.

**The cause.** A name took the meaning of any one word.

**The fix.** A passenger rides unless a vehicle follows the word, and a mode with an unknown word is refused.

**The test.** `a_mode_is_driven_only_if_all_its_words_say_so`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** Some modes that were rightly driven now need `--modes`.
