# A running GET waited for a frozen node, and broke

**Found by** the core tester, a model.

**How it showed.** With 3 nodes down, a fourth froze and a fifth restarted. 8 disks served again after 5 s, but the download
broke after 51 s.

**Cause.** The overdue read still counted as one of 8, so the unavailable disks were not asked again.

**Fix.** While a window depends on an overdue read, they are asked every 250 ms. Rebuilds use the same code.

**Cost.** Those requests.

**Test.** The simulation's `download_uses_a_restarted_node_instead_of_waiting_for_a_paused_one`.
