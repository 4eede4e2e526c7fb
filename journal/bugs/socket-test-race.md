# A socket test failed now and then

Found by CI on a busy machine: `NioPlatformTest.closesConnectionOnFrameAboveLimit`.

The server closes its socket and then tells its handler why. The client could see the end of the stream in between, and both handlers
wrote to one queue, so the test read the client's reason. The product was right. Each end now has its own queue, which is stricter: before,
either end could satisfy any of the three assertions. The cause was found by reading; the failure was seen once.
