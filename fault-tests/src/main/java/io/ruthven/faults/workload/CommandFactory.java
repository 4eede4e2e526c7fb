package io.ruthven.faults.workload;

import io.ruthven.faults.check.Operation;
import io.ruthven.faults.check.Row;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.command.Transfer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Translates a script into the product's commands. */
record CommandFactory(Script script) {
    static final LocalDate TRADE_DATE = LocalDate.of(2026, 3, 3);
    static final LocalDate PREVIOUS_DATE = TRADE_DATE.minusDays(1);

    private static final long MIDNIGHT_MICROS = TRADE_DATE.toEpochDay() * 86_400_000_000L;
    private static final String REASON = "fault check";
    private static final int FLAT_ROW_COUNT = 10;
    private static final int BACKLOG_SIZE = 40;

    /** Returns the reference data, and the bookings of the date that must close before retirements are valid. */
    Stream<Command> createInitialState() {
        int[] retirableIds = script.listRetirableInstrumentIds();
        return Stream.<Stream<? extends Command>>of(
                        IntStream.rangeClosed(1, script.accountCount()).mapToObj(CommandFactory::createAccount),
                        IntStream.concat(IntStream.rangeClosed(1, getLateInstrumentId()), IntStream.of(retirableIds))
                                .mapToObj(id -> new PutInstrument(new Instrument(
                                        id,
                                        "I" + id,
                                        "USD",
                                        Script.getMultiplier(id),
                                        Script.PRICE_SCALE,
                                        Script.getQuantityScale(id)))),
                        IntStream.of(retirableIds).boxed().flatMap(this::createFlatRows))
                .flatMap(Function.identity());
    }

    static Command createAccount(int id) {
        return new PutAccount(new Account(id, "A" + id, Script.getDesk(id)));
    }

    private Stream<Command> createFlatRows(int instrumentId) {
        LocalDate date = PREVIOUS_DATE.minusDays(1);
        return Stream.concat(
                IntStream.rangeClosed(1, FLAT_ROW_COUNT)
                        .mapToObj(index -> Fill.of(
                                new FillId(date, 1, instrumentId + "-" + index),
                                1 + (instrumentId + index) % script.accountCount(),
                                instrumentId,
                                BigDecimal.valueOf(index),
                                BigDecimal.TEN)),
                Stream.of(new Expiry(
                        FillId.ofBackOffice(date, "expiry-" + instrumentId),
                        instrumentId,
                        BigDecimal.ONE,
                        null,
                        REASON)));
    }

    int getLateSourceId() {
        return script.gatewayCount() + 1;
    }

    /** No operation of the script opens a row of this instrument, which would reject a fill of an earlier date. */
    private int getLateInstrumentId() {
        return script.instrumentCount() + 1;
    }

    /** Returns the backlog of {@link LateSource}, followed by its first booking of the trade date. */
    List<Group> createLateBookings() {
        return IntStream.rangeClosed(1, BACKLOG_SIZE + 1)
                .mapToObj(this::createLateBooking)
                .toList();
    }

    /** The legs sum to zero, so the booking changes no row of the model. */
    private Group createLateBooking(int index) {
        LocalDate date = index <= BACKLOG_SIZE ? PREVIOUS_DATE : TRADE_DATE;
        return new Group(IntStream.of(1, -1)
                .<Trade>mapToObj(quantity -> Fill.of(
                        new FillId(date, getLateSourceId(), (quantity > 0 ? "buy-" : "sell-") + index),
                        1,
                        getLateInstrumentId(),
                        BigDecimal.valueOf(quantity),
                        BigDecimal.ONE))
                .toList());
    }

    /** Returns the fill IDs of the previous date in log order, including the backlog. */
    List<String> listArchivedFillIds() {
        return Stream.concat(
                        getPreviousFillIds().stream(),
                        IntStream.rangeClosed(0, BACKLOG_SIZE)
                                .mapToObj(this::createLateBooking)
                                .flatMap(group -> group.members().stream())
                                .map(member -> member.id().text()))
                .toList();
    }

    private List<String> getPreviousFillIds() {
        return IntStream.range(0, 2 * script.accountCount())
                .mapToObj(index -> "previous-" + index)
                .toList();
    }

    /** Returns the bookings of the previous date that precede the initial cut. Their sum is zero. */
    Stream<Command> createPreviousFills() {
        List<String> ids = getPreviousFillIds();
        Stream<Command> fills = IntStream.range(0, ids.size())
                .mapToObj(index -> Fill.of(
                        new FillId(PREVIOUS_DATE, 1, ids.get(index)),
                        1,
                        1,
                        BigDecimal.valueOf(index % 2 == 0 ? 1 : -1),
                        BigDecimal.ONE));
        return Stream.concat(fills, Stream.of(createLateBooking(0)));
    }

    Command createCommand(int id, Operation operation) {
        if (operation instanceof Operation.Fill fill) {
            return createFill(id, 0, fill);
        }
        if (operation instanceof Operation.InvalidFill invalid) {
            return createFill(id, 0, invalid.fill());
        }
        if (operation instanceof Operation.EarlyFill early) {
            return createFill(id, 0, early.fill());
        }
        if (operation instanceof Operation.Group group) {
            return new Group(IntStream.range(0, group.legs().size())
                    .<Trade>mapToObj(index -> createFill(id, index, group.legs().get(index)))
                    .toList());
        }
        if (operation instanceof Operation.Cancel cancel) {
            int accountId =
                    script.getOperation(cancel.originalId()) instanceof Operation.Fill fill ? fill.accountId() : 0;
            return new Cancel(createFillId(id, 0), createFillId(cancel.originalId(), 0), accountId, 0, false);
        }
        if (operation instanceof Operation.Correction correction) {
            return new Correction(
                    createFillId(id, 0),
                    createFillId(correction.originalId(), 0),
                    createExecution(id, correction.replacement()),
                    id % 2 == 0);
        }
        return createBackOfficeCommand(id, operation);
    }

    private Command createBackOfficeCommand(int id, Operation operation) {
        FillId fillId = createBackOfficeId(id, 0);
        if (operation instanceof Operation.Transfer transfer) {
            return createTransfer(fillId, transfer);
        }
        if (operation instanceof Operation.Split split) {
            return new Split(
                    FillId.ofBackOffice(TRADE_DATE.plusDays(1), fillId.text()),
                    split.instrumentId(),
                    split.factor(),
                    1,
                    REASON);
        }
        if (operation instanceof Operation.Expiry expiry) {
            Expiry.Delivery delivery = expiry.deliveredQuantity() == 0
                    ? null
                    : new Expiry.Delivery(
                            Script.DELIVERED_INSTRUMENT_ID,
                            BigDecimal.valueOf(expiry.deliveredQuantity()),
                            BigDecimal.ONE);
            return new Expiry(fillId, expiry.instrumentId(), expiry.settlementPrice(), delivery, REASON);
        }
        if (operation instanceof Operation.Reversal reversal) {
            return new Reversal(fillId, createBackOfficeId(reversal.originalId(), 0), REASON);
        }
        if (operation instanceof Operation.BackOfficeGroup group) {
            return new Group(List.of(
                    createAdjustment(fillId, group.adjustment().change()),
                    createTransfer(createBackOfficeId(id, 1), group.transfer())));
        }
        if (operation instanceof Operation.Opening opening) {
            Row balance = opening.balance();
            return new OpeningPosition(
                    fillId, balance.accountId(), balance.instrumentId(), balance.quantity(), balance.cash(), REASON);
        }
        if (operation instanceof Operation.Retirement retirement) {
            boolean removesInstrument = retirement.instrumentId() % 3 != 0;
            return new Retirement(fillId, retirement.instrumentId(), removesInstrument, REASON);
        }
        return createAdjustment(fillId, ((Operation.Adjustment) operation).change());
    }

    private FillId createBackOfficeId(int id, int memberIndex) {
        return FillId.ofBackOffice(TRADE_DATE, script.formatFillId(id, memberIndex));
    }

    private static Adjustment createAdjustment(FillId fillId, Row change) {
        return new Adjustment(
                fillId, change.accountId(), change.instrumentId(), change.quantity(), change.cash(), REASON);
    }

    private static Transfer createTransfer(FillId fillId, Operation.Transfer transfer) {
        Operation.Fill receipt = transfer.receipt();
        return new Transfer(
                fillId,
                transfer.fromAccountId(),
                receipt.accountId(),
                receipt.instrumentId(),
                receipt.quantity(),
                receipt.price(),
                REASON);
    }

    private Fill createFill(int id, int legIndex, Operation.Fill fill) {
        return new Fill(createFillId(id, legIndex), createExecution(id, fill));
    }

    private FillId createFillId(int id, int legIndex) {
        return new FillId(TRADE_DATE, script.getGatewayIndex(id) + 1, script.formatFillId(id, legIndex));
    }

    private static Execution createExecution(int id, Operation.Fill fill) {
        return new Execution(
                fill.accountId(), fill.instrumentId(), fill.quantity(), fill.price(), MIDNIGHT_MICROS + id);
    }
}
