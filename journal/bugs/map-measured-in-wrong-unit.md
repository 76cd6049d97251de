# A link without a length was measured in the wrong unit

**How it showed.** On a map in metres with `short_length` in feet, a link of 400 m became 122 m.

**Cause.** The map's unit was taken to be that of short lengths.

**Fix.** It is the one that the links with a length show, or their own ratio if that fits no unit. With no such link, a UTM system
means metres, and anything else is a guess.

**Test.** `a_link_is_measured_in_the_unit_that_the_others_show`, in `crates/models/traffic/import/tests/import/coordinates.rs`.

**Tried against it.** A drawing in kilometres whose system is called `local` or `Cartesian` was taken for a real map, which can only be
in metres or feet. That is mended with [degrees](degrees-taken-for-metres.md). A large map with no lengths showed [another
bug](import-is-quadratic-in-degrees.md).

**Tried again.** With no lengths at all, a map in Web Mercator was measured as if its unit were a metre or a foot. At 60 degrees north it
is half a metre, which is now worked out (`web_mercator_is_measured_at_its_latitude`).
