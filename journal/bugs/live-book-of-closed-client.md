# A live book kept answering after its client had closed

A model tester of the clients found it. The stream's failure was retryable, and the retry's timer had stopped with the client, so the book showed its last position for good.
Each read now checks the client. Test: `LiveBookScenarioTest.answersNothingOnceItsClientIsClosed`. No cost.
