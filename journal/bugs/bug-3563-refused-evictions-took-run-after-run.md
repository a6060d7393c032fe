# Bug 3563: while stores refused an eviction, run after run was marked evicted

**Who found it.** An independent attack on the archive's mends.

**How it showed.** The stores could not confirm a bundle. Three runs became unreadable where one would have done, and no room was freed.

**Cause.** The choice went by the room in use, which did not fall.

**Mend.** Copies that are due to leave an evicted stream count as room. Above 90% they do not, so that one stuck run cannot have new frames refused.

**Test.** `TestAnUnfinishedEvictionCountsAsRoomUntilTheStoresArePressed`.

**Cost.** While one eviction is stuck, the stores may stay above `evict_above` by its size.
