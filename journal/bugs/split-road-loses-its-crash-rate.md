# A split road lost its crash rate

**Who found it.** An independent tester, who looked for second cases of a fixed bug.

**How it showed.** A freeway was split and nothing else changed, and the appraisal found crashes worth 4.2 million.

**The cause.** The pieces were added links, which have no `facility_type`.

**The fix.** A verdict notes which link each is a piece of, and the appraisal gives it that link's type. Earlier verdicts lack the note, and must be made again.

**The test.** `test_a_split_road_keeps_its_crash_rate` in `python/tests/test_appraisal.py`.
