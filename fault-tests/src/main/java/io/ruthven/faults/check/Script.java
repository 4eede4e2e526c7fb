package io.ruthven.faults.check;

import io.ruthven.faults.check.Operation.Fill;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * An endless sequence of operations, each a pure function of the seed and its ID, so a history stores only IDs.
 * Operation {@code id} belongs to gateway {@code id % gatewayCount}, and so does the original that it amends.
 */
public record Script(long seed, int gatewayCount, int accountCount, int instrumentCount) {
    public static final int PRICE_SCALE = 4;
    public static final int DELIVERED_INSTRUMENT_ID = 1;

    static final int MAX_CASH_SCALE = 8;
    static final int CASH_INSTRUMENT_ID = Integer.MAX_VALUE;

    private static final int UNDEFINED_INSTRUMENT_ID = 999_999;

    // The stride gives all retirable instruments the same scales, and so one cash instrument.
    private static final int FIRST_RETIRABLE_ID = 1_000_000;
    private static final int RETIRABLE_STRIDE = 28;
    private static final int CYCLES_PER_RETIREMENT = 4;

    private static final int INSTRUMENTS_PER_ACCOUNT = 50;
    private static final List<BigDecimal> MULTIPLIERS =
            List.of(BigDecimal.ONE, new BigDecimal("100"), new BigDecimal("0.01"), new BigDecimal("12.5"));

    // Each gateway repeats a cycle of operations. Those at the following offsets are not plain fills, or are amended.
    private static final int CYCLE_LENGTH = 500;
    private static final int EARLY_CORRECTION = 10;
    private static final int LATE_FILL = 20;
    private static final int AMENDED_FILL = 30;
    private static final int OPENING = 40;
    private static final int INVALID_FILL = 50;
    private static final int EARLY_FILL = 60;
    private static final int CORRECTION = 100;
    private static final int CHAINED_CORRECTION = 200;
    private static final int CORPORATE_ACTION = 250;
    private static final int CANCEL = 300;
    private static final int TRANSFER = 400;
    private static final int ADJUSTMENT = 450;
    private static final int BACK_OFFICE_GROUP = 460;
    private static final int REVERSAL = 470;
    private static final List<Integer> REVERSED_OFFSETS = List.of(ADJUSTMENT, TRANSFER, OPENING);

    private static final int ACCOUNTS_PER_DESK = 50;
    private static final int FILLS_PER_GROUP = 100;

    /** Instruments whose ID is a multiple of this split and expire, so their fills cannot be amended. */
    private static final int CORPORATE_ACTION_STRIDE = 100;

    public static BigDecimal getMultiplier(int instrumentId) {
        return MULTIPLIERS.get(instrumentId % MULTIPLIERS.size());
    }

    public static int getQuantityScale(int instrumentId) {
        return instrumentId % 7 == 0 ? 2 : 0;
    }

    static int getCashScale(int instrumentId) {
        int tradedId = instrumentId == CASH_INSTRUMENT_ID ? FIRST_RETIRABLE_ID : instrumentId;
        return getQuantityScale(tradedId)
                + PRICE_SCALE
                + getMultiplier(tradedId).scale();
    }

    /** Returns the instruments that must have flat rows of a closed date before the first operation. */
    public int[] listRetirableInstrumentIds() {
        return IntStream.range(0, instrumentCount / 10)
                .map(index -> FIRST_RETIRABLE_ID + index * RETIRABLE_STRIDE)
                .toArray();
    }

    public int getGatewayIndex(int id) {
        return id % gatewayCount;
    }

    /** Returns the fill ID of an operation, or of one leg of a group. Odd gateways use counters, the others UUIDs. */
    public String formatFillId(int id, int legIndex) {
        if (getGatewayIndex(id) % 2 == 0) {
            return new UUID(createRandom(id).nextLong(), (long) id << 8 | legIndex).toString();
        }
        // The counter is last and consecutive within its gateway, so that replicas index it in ranges.
        String prefix = Long.toString(seed, Character.MAX_RADIX) + "." + getGatewayIndex(id) + "." + legIndex;
        return prefix + "." + (id / gatewayCount);
    }

    public Operation getOperation(int id) {
        SplittableRandom random = createRandom(id);
        Fill fill = drawFill(random);
        int cycle = id / gatewayCount / CYCLE_LENGTH;
        return switch (id / gatewayCount % CYCLE_LENGTH) {
            case OPENING -> selectOpening(cycle * gatewayCount + getGatewayIndex(id), fill);
            case INVALID_FILL ->
                new Operation.InvalidFill(
                        new Fill(fill.accountId(), UNDEFINED_INSTRUMENT_ID, fill.quantity(), fill.price()));
            case EARLY_FILL ->
                getGatewayIndex(id) == cycle % gatewayCount
                        ? new Operation.EarlyFill(
                                new Fill(accountCount + 1 + cycle, fill.instrumentId(), fill.quantity(), fill.price()))
                        : fill;
            case EARLY_CORRECTION -> new Operation.Correction(findId(id, 0, LATE_FILL), drawAmendableFill(random));
            case LATE_FILL, AMENDED_FILL -> drawAmendableFill(random);
            case CORRECTION ->
                new Operation.Correction(drawOriginal(id, random, LATE_FILL, AMENDED_FILL), drawAmendableFill(random));
            case CHAINED_CORRECTION ->
                new Operation.Correction(
                        drawOriginal(id, random, EARLY_CORRECTION, CORRECTION), drawAmendableFill(random));
            case CORPORATE_ACTION ->
                switch (getGatewayIndex(id)) {
                    case 0 -> selectCorporateAction(cycle, fill);
                    case 1 -> selectRetirement(cycle, fill);
                    default -> fill;
                };
            case CANCEL -> new Operation.Cancel(drawOriginal(id, random, AMENDED_FILL, CHAINED_CORRECTION));
            case TRANSFER -> createTransfer(fill);
            case ADJUSTMENT ->
                // The cash exceeds 64 bits at most instruments' scales.
                new Operation.Adjustment(new Row(
                        fill.accountId(),
                        fill.instrumentId(),
                        fill.quantity(),
                        BigDecimal.valueOf(random.nextLong() / 2, 2)));
            case BACK_OFFICE_GROUP ->
                new Operation.BackOfficeGroup(
                        new Operation.Adjustment(
                                new Row(fill.accountId(), fill.instrumentId(), fill.quantity(), fill.price())),
                        createTransfer(drawFill(random)));
            case REVERSAL ->
                selectReversal(
                        findId(id, 0, REVERSED_OFFSETS.get(getGatewayIndex(id) % REVERSED_OFFSETS.size())), fill);
            default ->
                random.nextInt(FILLS_PER_GROUP) == 0
                        ? new Operation.Group(List.of(fill, drawFill(random), drawFill(random)))
                        : fill;
        };
    }

    /** Draws an account. Half of the draws are log-uniform, which makes the lowest IDs far busier than the rest. */
    public int drawAccountId(SplittableRandom random) {
        return 1 + (random.nextBoolean() ? random.nextInt(accountCount) : drawLogUniform(random, accountCount));
    }

    private Fill drawFill(SplittableRandom random) {
        int accountId = drawAccountId(random);
        int instrumentId = getInstrumentId(accountId, random.nextInt(INSTRUMENTS_PER_ACCOUNT));
        long quantity = random.nextLong(1, 1000) * (random.nextBoolean() ? 1 : -1);
        return new Fill(
                accountId,
                instrumentId,
                BigDecimal.valueOf(quantity, getQuantityScale(instrumentId)),
                BigDecimal.valueOf(random.nextLong(-10_000, 5_000_000), PRICE_SCALE));
    }

    private Fill drawAmendableFill(SplittableRandom random) {
        Fill fill = drawFill(random);
        return hasCorporateActions(fill.instrumentId()) ? drawAmendableFill(random) : fill;
    }

    /** An instrument either splits once or expires repeatedly on equal terms, which is valid in any order. */
    private Operation selectCorporateAction(int cycle, Fill fallback) {
        int actionInstrumentCount = instrumentCount / CORPORATE_ACTION_STRIDE;
        int index = cycle % actionInstrumentCount;
        int instrumentId = CORPORATE_ACTION_STRIDE * (index + 1);
        if (index % 3 == 0) {
            return cycle / actionInstrumentCount == 1 ? new Operation.Split(instrumentId, 2) : fallback;
        }
        return new Operation.Expiry(instrumentId, BigDecimal.valueOf(instrumentId + 1, 2), index % 3 == 1 ? 100 : 0);
    }

    private Operation selectRetirement(int cycle, Fill fallback) {
        int[] instrumentIds = listRetirableInstrumentIds();
        int index = cycle / CYCLES_PER_RETIREMENT;
        return cycle % CYCLES_PER_RETIREMENT == 0 && index < instrumentIds.length
                ? new Operation.Retirement(instrumentIds[index])
                : fallback;
    }

    /** Each {@code index} opens another row, which fills of the same date may have changed already. */
    private Operation selectOpening(int index, Fill fallback) {
        int accountId = 1 + index % accountCount;
        int instrumentId = getInstrumentId(accountId, index / accountCount);
        return index / accountCount < INSTRUMENTS_PER_ACCOUNT && !hasCorporateActions(instrumentId)
                ? new Operation.Opening(
                        new Row(accountId, instrumentId, BigDecimal.valueOf(index + 1), fallback.price()))
                : fallback;
    }

    private Operation selectReversal(int originalId, Fill fallback) {
        Operation original = getOperation(originalId);
        boolean isReversible = original instanceof Operation.Opening
                || (original instanceof Operation.Adjustment adjustment
                        && !hasCorporateActions(adjustment.change().instrumentId()))
                || (original instanceof Operation.Transfer transfer
                        && !hasCorporateActions(transfer.receipt().instrumentId()));
        return isReversible ? new Operation.Reversal(originalId) : fallback;
    }

    /** The two accounts of a transfer are neighbors, so they usually share a desk but not a slice. */
    public static String getDesk(int accountId) {
        return "D" + accountId / ACCOUNTS_PER_DESK;
    }

    private Operation.Transfer createTransfer(Fill receipt) {
        return new Operation.Transfer(receipt.accountId() % accountCount + 1, receipt);
    }

    private int getInstrumentId(int accountId, int rowIndex) {
        return 1 + (accountId * 31 + rowIndex * 13) % instrumentCount;
    }

    private static boolean hasCorporateActions(int instrumentId) {
        return instrumentId % CORPORATE_ACTION_STRIDE == 0;
    }

    /** Draws mostly recent originals, and some so old that a replica must read them from disk. */
    private int drawOriginal(int id, SplittableRandom random, int... offsets) {
        int cycleCount = id / gatewayCount / CYCLE_LENGTH + 1;
        return findId(id, drawLogUniform(random, cycleCount), offsets[random.nextInt(offsets.length)]);
    }

    private int findId(int id, int cyclesBack, int offset) {
        int cycle = id / gatewayCount / CYCLE_LENGTH - cyclesBack;
        return (cycle * CYCLE_LENGTH + offset) * gatewayCount + getGatewayIndex(id);
    }

    private SplittableRandom createRandom(int id) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() + id);
    }

    /** Returns a value from 0 to {@code bound - 1}. */
    private static int drawLogUniform(SplittableRandom random, int bound) {
        return Math.min(bound, (int) StrictMath.exp(random.nextDouble() * StrictMath.log(bound + 1.0))) - 1;
    }
}
