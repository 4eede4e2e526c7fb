package io.ruthven.simulator.workload;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.simulator.platform.Scheduler;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws bookings of every kind for a small book: mostly valid, some invalid, repeated, conflicting or out of order. */
public final class CommandGenerator {
    public static final int ACCOUNT_COUNT = 12;

    static final List<Instrument> INSTRUMENTS = List.of(
            new Instrument(1, "STOCK", BigDecimal.ONE),
            new Instrument(2, "OPTION", "USD", BigDecimal.valueOf(100), 2, 0),
            new Instrument(70_000, "COIN", "EUR", new BigDecimal("0.25"), 4, 3),
            new Instrument(Integer.MAX_VALUE, "LARGE", BigDecimal.TEN));

    /** Receives only fills near the limit of a quantity, which are never amended. */
    private static final Instrument OVERFLOW_INSTRUMENT = INSTRUMENTS.get(3);

    /** One of these options trades and expires on each trade date, and can be retired later. They have no marks. */
    private static final List<Instrument> DAILY_OPTIONS = IntStream.range(0, 8)
            .mapToObj(
                    day -> new Instrument(100 + day, "DAILY" + day, day % 2 == 0 ? "USD" : "EUR", BigDecimal.TEN, 2, 0))
            .toList();

    private static final LocalDate FIRST_TRADE_DATE = LocalDate.of(2027, 1, 4);

    /** Receives few bookings other than opening positions. */
    private static final int OPENING_ACCOUNT_ID = ACCOUNT_COUNT;

    /** Numbers its fills consecutively on each trade date. */
    private static final int COUNTER_SOURCE = 4;

    /** Close to the end of a series of the ID index, which has 10,000 counters. */
    private static final int FIRST_COUNTER = 19_970;

    private static final int UNKNOWN_ID = 999;
    private static final String REASON = "simulated";

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final List<Command> issuedCommands = new ArrayList<>();
    private final List<Trade> trades = new ArrayList<>();
    private final Queue<Trade> delayedTrades = new ArrayDeque<>();
    private final List<FillId> earlyAmendmentIds = new ArrayList<>();
    private final List<FillId> backOfficeIds = new ArrayList<>();

    private LocalDate tradeDate = FIRST_TRADE_DATE;
    private int idCount;
    private int nextCounter = FIRST_COUNTER;
    private boolean usesOpeningBatches;

    public CommandGenerator(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.getRandom();
    }

    public static List<Command> createReferenceData() {
        List<Command> commands = new ArrayList<>();
        Stream.concat(INSTRUMENTS.stream(), DAILY_OPTIONS.stream())
                .forEach(instrument -> commands.add(new PutInstrument(instrument)));
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            commands.add(new PutAccount(new Account(id, "account-" + id, "desk-" + id % 3)));
        }
        return commands;
    }

    /** Requires that state machine version 4 is active from the start. */
    public void enableOpeningBatches() {
        usesOpeningBatches = true;
    }

    public LocalDate getTradeDate() {
        return tradeDate;
    }

    public void advanceTradeDate() {
        tradeDate = tradeDate.plusDays(1);
        nextCounter = FIRST_COUNTER;
    }

    /** Returns every command that {@link #createBooking}, {@link #createIrregularAmendment} or {@link #createCounterBurst} has returned. */
    public List<Command> getIssuedCommands() {
        return List.copyOf(issuedCommands);
    }

    /** Returns a new, valid fill of the current trade date. */
    public Fill createFill() {
        return recordTrade(new Fill(createId(random.nextInt(1, 4), tradeDate), createExecution()));
    }

    public Command createBooking() {
        Command command = trades.isEmpty() || issuedCommands.isEmpty() ? createFill() : drawBooking();
        issuedCommands.add(command);
        return command;
    }

    /** Returns an amendment of any nearby date, or a cancel that states a quantity. Only version 3 books these correctly. */
    public Command createIrregularAmendment() {
        Trade original = trades.isEmpty() ? createFill() : drawRecent(trades);
        FillId id = createId(original.id().source(), tradeDate.plusDays(random.nextInt(-1, 3)));
        Execution stated = drawRecent(trades) instanceof Correction correction
                ? correction.execution()
                : original instanceof Fill fill ? fill.execution() : createExecution();
        Amendment amendment = random.nextInt(4) == 0
                ? new Cancel(id, original.id(), stated.accountId(), 0, false, stated.quantity())
                : new Correction(id, original.id(), createExecution());
        issuedCommands.add(amendment);
        return recordTrade(amendment);
    }

    /** Returns fills whose IDs the index can keep as ranges. Some counters are skipped, and may be issued later. */
    List<Fill> createCounterBurst() {
        List<Fill> fills = new ArrayList<>();
        for (int count = random.nextInt(10, 50); count > 0; count--) {
            FillId id = new FillId(tradeDate, COUNTER_SOURCE, "E" + nextCounter++);
            Fill fill = recordTrade(new Fill(id, createExecution()));
            if (random.nextInt(20) == 0) {
                delayedTrades.add(fill);
            } else {
                fills.add(fill);
            }
        }
        issuedCommands.addAll(fills);
        return fills;
    }

    public List<Command> createMarks() {
        List<Mark> marks = INSTRUMENTS.stream()
                .map(instrument -> new Mark(instrument.id(), createPrice(instrument)))
                .toList();
        return MarksVersion.of(createName("marks"), marks, List.of(new ExchangeRate("EUR", "USD", BigDecimal.TEN)))
                .toCommands();
    }

    String createName(String prefix) {
        idCount++;
        return prefix + "-" + idCount;
    }

    private Command drawBooking() {
        return switch (random.nextInt(32)) {
            case 0, 1 -> scheduler.drawElement(issuedCommands);
            case 2 -> drawRecent(issuedCommands);
            case 3 -> new Fill(drawRecent(trades).id(), createExecution());
            case 4, 5, 6 -> createAmendment(drawRecent(trades));
            case 7, 8 -> createAmendment(scheduler.drawElement(trades));
            case 9 -> createEarlyAmendment();
            case 10 -> delayedTrades.isEmpty() ? createFill() : delayedTrades.remove();
            case 11, 12 -> createGroup();
            case 13, 14 -> createBackOfficeCommand();
            case 15 -> createUnusualFill();
            case 16, 17 -> createCorporateAction();
            case 18, 19, 20, 21 -> createFillOfAnyDate();
            default -> createFill();
        };
    }

    private Fill createFillOfAnyDate() {
        return recordTrade(new Fill(createId(random.nextInt(1, 4)), createExecution()));
    }

    private Amendment createAmendment(Trade original) {
        FillId id = createLaterId(original.id());
        boolean isDateAssumed = random.nextInt(4) == 0;
        FillId originalId = isDateAssumed
                ? new FillId(id.tradeDate(), id.source(), original.id().text())
                : original.id();
        Execution stated = original instanceof Fill fill && random.nextBoolean() ? fill.execution() : createExecution();
        return recordTrade(
                switch (random.nextInt(8)) {
                    case 0 -> new Cancel(id, originalId, 0, 0, isDateAssumed);
                    case 1 -> new Cancel(id, originalId, stated.accountId(), stated.instrumentId(), isDateAssumed);
                    default -> new Correction(id, originalId, createExecution(), isDateAssumed);
                });
    }

    private Amendment createEarlyAmendment() {
        Fill original = createFillOfAnyDate();
        delayedTrades.add(original);
        Amendment amendment = createAmendment(original);
        earlyAmendmentIds.add(amendment.id());
        return amendment;
    }

    /** Members are not drawn again, so that the result of a repeated group does not depend on when it is decided. */
    private Group createGroup() {
        Trade earlier = drawRecent(trades);
        int tradeCount = trades.size();
        int fillCount = random.nextInt(20) == 0 ? 150 : 2;
        List<Trade> members = new ArrayList<>(
                Stream.generate(this::createFill).limit(fillCount).toList());
        members.add(
                switch (random.nextInt(6)) {
                    case 0 -> earlier;
                    case 1 -> createAmendment(earlier);
                    case 2 -> createAmendment(members.get(0));
                    case 3 -> createUnusualFill();
                    default -> createFill();
                });
        trades.subList(tradeCount, trades.size()).clear();
        return new Group(members);
    }

    private Command createBackOfficeCommand() {
        Execution terms = createExecution();
        return switch (random.nextInt(10)) {
            case 0, 1 ->
                usesOpeningBatches && random.nextBoolean()
                        ? createOpeningBatch(terms)
                        : new OpeningPosition(
                                createBackOfficeId(),
                                OPENING_ACCOUNT_ID,
                                terms.instrumentId(),
                                terms.quantity(),
                                terms.price(),
                                REASON);
            case 2 ->
                new DismissPending(earlyAmendmentIds.isEmpty() ? createId(1) : drawRecent(earlyAmendmentIds), REASON);
            case 3 -> Group.of(createAdjustmentOrTransfer(), createAdjustmentOrTransfer());
            case 4, 5, 6 -> createReversal();
            default -> createAdjustmentOrTransfer();
        };
    }

    private OpeningBatch createOpeningBatch(Execution terms) {
        OpeningRows.Builder rows = new OpeningRows.Builder();
        for (int accountId = 1; accountId < OPENING_ACCOUNT_ID; accountId++) {
            if (random.nextInt(2 * ACCOUNT_COUNT) == 0) {
                rows.addRow(accountId, createExecution().instrumentId(), terms.quantity(), BigDecimal.ONE);
            }
        }
        rows.addRow(OPENING_ACCOUNT_ID, terms.instrumentId(), terms.quantity(), terms.price());
        return new OpeningBatch(createBackOfficeId(), rows.takeRows(), REASON);
    }

    private Booking createAdjustmentOrTransfer() {
        FillId id = createBackOfficeId();
        Execution terms = createExecution();
        int otherAccountId = terms.accountId() % (ACCOUNT_COUNT - 1) + 1;
        return random.nextBoolean()
                ? new Adjustment(id, terms.accountId(), terms.instrumentId(), terms.quantity(), terms.price(), REASON)
                : new Transfer(
                        id,
                        terms.accountId(),
                        otherAccountId,
                        terms.instrumentId(),
                        terms.quantity().abs(),
                        terms.price(),
                        REASON);
    }

    private Reversal createReversal() {
        FillId originalId = backOfficeIds.isEmpty() ? createBackOfficeId() : drawRecent(backOfficeIds);
        FillId id = createLaterId(originalId);
        backOfficeIds.add(id);
        return new Reversal(id, originalId, REASON);
    }

    private CorporateAction createCorporateAction() {
        FillId id = createBackOfficeId();
        Execution terms = createExecution();
        return switch (random.nextInt(10)) {
            case 0, 1 -> new Split(id, terms.instrumentId(), 3, random.nextInt(4) == 0 ? 2 : 1, REASON);
            case 2 -> new Retirement(id, getDailyOption(random.nextInt(4)).id(), false, REASON);
            case 3, 4, 5 ->
                new Retirement(id, getDailyOption(random.nextInt(2, 5)).id(), true, REASON);
            default ->
                random.nextInt(20) == 0
                        ? new Expiry(id, terms.instrumentId(), terms.price(), REASON)
                        : createDailyExpiry(id);
        };
    }

    /** The terms depend on the option alone, so that a repeat closes the late fills. */
    private Expiry createDailyExpiry(FillId id) {
        int optionId = getDailyOption(random.nextInt(2)).id();
        Expiry.Delivery delivery = new Expiry.Delivery(INSTRUMENTS.get(0).id(), BigDecimal.TEN, new BigDecimal("99.5"));
        return new Expiry(id, optionId, BigDecimal.ONE, optionId % 3 == 1 ? delivery : null, REASON);
    }

    private Instrument getDailyOption(int ageInDays) {
        return DAILY_OPTIONS.get(Math.floorMod(
                tradeDate.toEpochDay() - FIRST_TRADE_DATE.toEpochDay() - ageInDays, DAILY_OPTIONS.size()));
    }

    private FillId createBackOfficeId() {
        FillId id = createId(FillId.BACK_OFFICE_SOURCE);
        backOfficeIds.add(id);
        return id;
    }

    private Fill createUnusualFill() {
        FillId id = createId(1);
        return switch (random.nextInt(6)) {
            case 0 -> Fill.of(id, UNKNOWN_ID, 1, BigDecimal.ONE, BigDecimal.ONE);
            case 1 -> Fill.of(id, 1, UNKNOWN_ID, BigDecimal.ONE, BigDecimal.ONE);
            case 2 -> Fill.of(id, 1, 2, BigDecimal.ONE, new BigDecimal("0.001"));
            default ->
                Fill.of(
                        id,
                        1,
                        OVERFLOW_INSTRUMENT.id(),
                        BigDecimal.valueOf(random.nextLong(-(1L << 61), Long.MAX_VALUE)),
                        createPrice(OVERFLOW_INSTRUMENT));
        };
    }

    /** Low account IDs are the busiest. */
    private Execution createExecution() {
        Instrument instrument = random.nextInt(10) == 0 ? getDailyOption(0) : INSTRUMENTS.get(random.nextInt(3));
        int accountId =
                random.nextInt(200) == 0 ? OPENING_ACCOUNT_ID : 1 + random.nextInt(random.nextInt(1, ACCOUNT_COUNT));
        long units = random.nextLong(1, 5000) * (random.nextBoolean() ? 1 : -1);
        return new Execution(
                accountId,
                instrument.id(),
                BigDecimal.valueOf(units, instrument.quantityScale()),
                createPrice(instrument),
                random.nextInt(3));
    }

    private BigDecimal createPrice(Instrument instrument) {
        return BigDecimal.valueOf(random.nextLong(-1000, 1_000_000), random.nextInt(instrument.priceScale() + 1));
    }

    /** Some bookings are late, and some belong to the next date. */
    private FillId createId(int source) {
        return createId(source, tradeDate.plusDays(random.nextInt(8) == 0 ? random.nextInt(-1, 2) : 0));
    }

    private FillId createLaterId(FillId originalId) {
        return createId(originalId.source(), Collections.max(List.of(tradeDate, originalId.tradeDate())));
    }

    private FillId createId(int source, LocalDate date) {
        String text = switch (random.nextInt(3)) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> createName("x".repeat(56));
            default -> createName("id");
        };
        return new FillId(date, source, text);
    }

    private <T extends Trade> T recordTrade(T trade) {
        trades.add(trade);
        return trade;
    }

    private <T> T drawRecent(List<T> elements) {
        return scheduler.drawElement(elements.subList(Math.max(0, elements.size() - 4), elements.size()));
    }
}
