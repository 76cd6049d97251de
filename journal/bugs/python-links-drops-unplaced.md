# Python's `links()` left out links without coordinates

With geopandas it gave the rows of `links.fgb`, which has only links that have a position.

The others are now added, with their labels, their totals and no geometry. The test is
`test_links_without_coordinates_have_rows_too`.

**Tried against it.** The reproducer was run again. By reading, a network with no positions at all takes the path without
geopandas, and a generated city has a position for every link.
