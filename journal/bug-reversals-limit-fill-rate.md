# Reversals limit the fill rate (open)

Found by the fault check, and reproduced by a model tester as `stalls/reversals-limit-fill-rate`: 67,010 of 100,000 fills a second were acknowledged
on a busy machine. No further fix has been tried, so the fault check still sends 50 reversals a second instead of 500. The project has no test for it.
