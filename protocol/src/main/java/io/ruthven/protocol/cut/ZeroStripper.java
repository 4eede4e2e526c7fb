package io.ruthven.protocol.cut;

import io.ruthven.protocol.number.Decimals;

/**
 * Removes up to 15 trailing decimal zeros from the low half of the cash of a block of rows.
 *
 * <p>It tries 8, 4, 2 and 1 zeros in four passes without a branch or a division, which the JIT compiler vectorizes.
 * Multiplying by the inverse of 5^k modulo 2^64 and rotating right by k bits divides a multiple of 10^k exactly, and maps
 * every other value above (2^64 - 1) / 10^k.
 */
final class ZeroStripper {
    static final int BLOCK_ROW_COUNT = 512;

    private static final long INVERSE_OF_FIVE = 0xCCCCCCCCCCCCCCCDL;

    private final long[] magnitudes;
    private final long[] exponents;

    ZeroStripper(int totalRowCount) {
        magnitudes = new long[Math.min(totalRowCount, BLOCK_ROW_COUNT)];
        exponents = new long[magnitudes.length];
    }

    void loadBlock(RowBatch rows, int firstRow, int endRow) {
        for (int index = 0; index < endRow - firstRow; index++) {
            magnitudes[index] = Math.abs(rows.getCashLow(firstRow + index));
            exponents[index] = 0;
        }
        for (int zeroCount = 8; zeroCount > 0; zeroCount /= 2) {
            stripZeros(magnitudes, exponents, zeroCount);
        }
    }

    /** Returns the unsigned magnitude without its zeros. {@code index} counts from the start of the block. */
    long getMagnitude(int index) {
        return magnitudes[index];
    }

    int getExponent(int index) {
        return (int) exponents[index];
    }

    private static void stripZeros(long[] magnitudes, long[] exponents, int zeroCount) {
        long inverse = 1;
        for (int factor = 0; factor < zeroCount; factor++) {
            inverse *= INVERSE_OF_FIVE;
        }
        long quotientBound = Long.MAX_VALUE / Decimals.getPowerOfTen(zeroCount) + 1;
        for (int index = 0; index < magnitudes.length; index++) {
            long magnitude = magnitudes[index];
            long quotient = Long.rotateRight(magnitude * inverse, zeroCount);
            long divisibleMask = ((quotient - quotientBound) & ~quotient) >> 63;
            magnitudes[index] = magnitude ^ ((magnitude ^ quotient) & divisibleMask);
            exponents[index] |= zeroCount & divisibleMask;
        }
    }
}
