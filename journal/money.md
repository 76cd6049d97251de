# Money, and a project's toll road

## A value that nobody gave

An hour was worth 20 in any currency. With cars and trucks and no toll, a ranking gave a benefit of 120 and no warning, where values of 25 and 60 give 185.
A toll of `50 JPY` cost two and a half hours, so everyone drove round it.

The value has two uses, and they now have separate rules.

- **Pricing a saving** needs stated values for every class that drives. Otherwise the money is null, and the hours stand alone. A warning beside a made-up sum was rejected, since a table outlives its warnings.
- **Weighing a toll** cannot be withheld, since drivers must choose. The usual 20 stays for eight currencies in which it is about right, as a listed guess. In any other that the files name, the import or the project is refused.
  `--vot` was added, since a gravity model or a lone table had no place to state one.

Tolls whose currency no file names keep the guess. Refusing them would have refused Chicago Regional, and every GMNS network with a plain `toll` column.
An unlabelled toll in yen was at first weighed at 20 too, and is [now refused by its size](bugs/toll-in-an-unnamed-currency-is-weighed-as-dollars.md). A table of values by currency was rejected: it would be one more number that nobody gave.

## No ratio

`benefit_per_cost` divided one morning's benefit by a capital sum. For a widening in Roanoke it read 153, where a ratio over 20 years was 0.41. It is deleted.
The pages say "Worth of the time" where they said "Net benefit". The key `net_benefit` keeps its name, since programs read it, and its documented meaning, net of tolls, is true.

## A project's toll road

Whether an added link belonged to a road whose charge is paid once was inferred: from closures beside it, from what fed it, and from equal prices. That was wrong three times.
Last, closing a piece at night put the toll on a free link all morning. The map cannot tell a new piece from a free road beside it, so the project says it, in `[[toll_road]]`.

An added link that meets a toll road and is named nowhere is free. Refusing it would refuse ordinary new roads near a toll, so its results warn, and a `[[toll]]` of 0 ends the warning.
