# Command encoding

**Problem.** The leader's network and the budget of 70 disk bytes a fill both depend on the size of a fill. Fixed-width
fields with a 36-character UUID add up to 77 bytes.

**Choice.** Varints, and UUID text packed to 16 bytes: 40 bytes for the fill in `FillEncodingTest`, execution time
included. The identity is one contiguous byte range, so it is hashed in place.

Packing has a hazard: if one text had a packed and a plain encoding, two clients could book one fill twice. The decoder
therefore refuses plain text that could have been packed, an upper-case tag on a UUID without letters, overlong varints
and trailing zeros. Mixed-case UUIDs stay plain, because IDs are case-sensitive.

**Wrong guess.** The execution time was first stored as XOR with midnight of the trade date. The size test gave 41 bytes:
on 2026-03-02 a carry crosses a high bit during the day. A signed offset from midnight gives 40.

**History records** repeat the multiplier (2 bytes) and the log time (8 bytes) in every fill. A time record per log entry
would be smaller, but then `fills get` and an archive could not decode one record alone.
