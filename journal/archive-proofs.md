# What an archive must prove

**The problem.** Independent tests lost evicted frames in six ways: bugs 2007, 2008, 2009, 2011, 2015 and 2017. The copy, the eviction, the audit and the scrub each judged an archive for themselves, and each left something out.

**The design** has one of each thing, in `keeper/archiving`.

| | Where | What it does |
|---|---|---|
| One identity | `claim` | Nothing that an archive has counts until it is known to be the site's own, and the one that the record speaks of |
| One judge | `examine` | Asks for size, checksum and locality, and reads back what its caller demands. It tells a loss from a failure to ask |
| One record | `inventory.Archived` | Says under which identity the stream was proven, whether all was read back, and what is lacking |
| One transaction | `record` | Holds only if the map, the stream's record and its reasons to stay are as they were |

| Question | Options | Chosen, and why |
|---|---|---|
| Where is the identity kept? | One key for each site in the ledger; in each stream's record | Each record. It is then plain which streams have been audited since a loss, and two keepers that make an identity at once do no harm |
| How finely is "read back" recorded? | By bundle; by stream | By stream. Any loss withdraws it, so an archive that has spoiled one bundle must show the others again |
| Who sends a lost bundle again? | The eviction that finds it; the copy | The copy, after the loss is on record. A keeper that died between sending and reading would otherwise leave a record that vouches for an unread file |
| Do a moved archive's frames count until they are audited? | No; yes | Yes, but none is evicted or copied. Otherwise each rightful move would have repair fetch a year's frames |

[The first design](retention.md) proved an archive only before evicting, to save one reading. That was wrong for tape, where a file leaves the disk within hours.

Only the cases' own figures were measured. They are in each bug's entry.
