package io.ruthven.simulator.workload;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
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
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.simulator.platform.Scheduler;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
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

    /** Receives only opening positions. */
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

    private LocalDate tradeDate = LocalDate.of(2027, 1, 4);
    private int idCount;
    private int nextCounter = FIRST_COUNTER;

    public CommandGenerator(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.getRandom();
    }

    public static List<Command> createReferenceData() {
        List<Command> commands = new ArrayList<>();
        INSTRUMENTS.forEach(instrument -> commands.add(new PutInstrument(instrument)));
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            commands.add(new PutAccount(new Account(id, "account-" + id, "desk-" + id % 3)));
        }
        return commands;
    }

    public LocalDate getTradeDate() {
        return tradeDate;
    }

    public void advanceTradeDate() {
        tradeDate = tradeDate.plusDays(1);
        nextCounter = FIRST_COUNTER;
    }

    /** Returns every command that {@link #createBooking} or {@link #createCounterBurst} has returned. */
    public List<Command> getIssuedCommands() {
        return List.copyOf(issuedCommands);
    }

    /** Returns a new, valid fill of the current trade date. */
    public Fill createFill() {
        return recordTrade(new Fill(createId(random.nextInt(1, 4)), createExecution()));
    }

    public Command createBooking() {
        Command command = trades.isEmpty() || issuedCommands.isEmpty() ? createFill() : drawBooking();
        issuedCommands.add(command);
        return command;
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

    List<Command> createMarks() {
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
            default -> createFill();
        };
    }

    private Amendment createAmendment(Trade original) {
        FillId id = createId(original.id().source());
        return recordTrade(
                random.nextInt(4) == 0
                        ? new Cancel(id, original.id())
                        : new Correction(id, original.id(), createExecution()));
    }

    private Amendment createEarlyAmendment() {
        Fill original = createFill();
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
        FillId id = createId(FillId.BACK_OFFICE_SOURCE);
        Execution terms = createExecution();
        int instrumentId = terms.instrumentId();
        return switch (random.nextInt(10)) {
            case 0 -> new Split(id, instrumentId, 3, random.nextInt(1, 3), REASON);
            case 1 -> new Expiry(id, instrumentId, terms.price(), REASON);
            case 2, 3 ->
                new OpeningPosition(id, OPENING_ACCOUNT_ID, instrumentId, terms.quantity(), terms.price(), REASON);
            case 4, 5 ->
                new Transfer(
                        id,
                        terms.accountId(),
                        terms.accountId() % (ACCOUNT_COUNT - 1) + 1,
                        instrumentId,
                        terms.quantity().abs(),
                        terms.price(),
                        REASON);
            case 6 ->
                new DismissPending(earlyAmendmentIds.isEmpty() ? createId(1) : drawRecent(earlyAmendmentIds), REASON);
            default -> new Adjustment(id, terms.accountId(), instrumentId, terms.quantity(), terms.price(), REASON);
        };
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
        Instrument instrument = INSTRUMENTS.get(random.nextInt(3));
        int accountId = 1 + random.nextInt(random.nextInt(1, ACCOUNT_COUNT));
        long units = random.nextLong(1, 5000) * (random.nextBoolean() ? 1 : -1);
        return new Execution(
                accountId,
                instrument.id(),
                BigDecimal.valueOf(units, instrument.quantityScale()),
                createPrice(instrument),
                0);
    }

    private BigDecimal createPrice(Instrument instrument) {
        return BigDecimal.valueOf(random.nextLong(-1000, 1_000_000), random.nextInt(instrument.priceScale() + 1));
    }

    private FillId createId(int source) {
        String text = switch (random.nextInt(3)) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> createName("x".repeat(56));
            default -> createName("id");
        };
        return new FillId(tradeDate, source, text);
    }

    private <T extends Trade> T recordTrade(T trade) {
        trades.add(trade);
        return trade;
    }

    private <T> T drawRecent(List<T> elements) {
        return scheduler.drawElement(elements.subList(Math.max(0, elements.size() - 4), elements.size()));
    }
}
