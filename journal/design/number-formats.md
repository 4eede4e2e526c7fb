# Number formats

**Problem.** Positions must be exact, a retry that spells a price `10.50` must equal one that spells it `10.5`, and a
gateway should not need reference data to encode a fill.

The options were compared on paper; only the chosen one was built.

| Option | Why not |
| --- | --- |
| 64-bit cash at 9 decimals | Overflows at 9.2e9, one large position in yen. |
| Integers at the instrument's scale on the wire | The client needs the instrument table, and a scale change races with fills in flight. A price of 187.43 takes 6 bytes instead of 3. |
| Arbitrary precision on the wire | Allocates on the sequencer, for values that no row can hold. |

**Choice.** The wire carries (unscaled 64-bit value, scale) without trailing fractional zeros. The state machine rescales
to the instrument. Cash has the scale quantity + price + multiplier, so the product is an integer and nothing divides.

A general product has three 64-bit factors and a power of ten. The fast path computes only (quantity x price) x
(multiplier x 10^k) where both halves fit 64 bits, with one `Math.multiplyHigh`. Anything else goes to `BigDecimal`, so
there is no hand-written 128 x 64-bit multiplication to get wrong.

`1E+999999999` is a valid `BigDecimal` whose normalization would expand a billion digits. The digit count is checked first.
