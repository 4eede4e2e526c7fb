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
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.command.Transfer;
import java.time.LocalDate;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Translates a script into the product's commands. */
record CommandFactory(Script script) {
    private static final LocalDate TRADE_DATE = LocalDate.of(2027, 1, 4);
    private static final long MIDNIGHT_MICROS = TRADE_DATE.toEpochDay() * 86_400_000_000L;
    private static final String REASON = "fault check";

    Stream<Command> createReferenceData() {
        return Stream.concat(
                IntStream.rangeClosed(1, script.accountCount())
                        .mapToObj(id -> new PutAccount(new Account(id, "A" + id, ""))),
                IntStream.rangeClosed(1, script.instrumentCount())
                        .mapToObj(id -> new PutInstrument(new Instrument(
                                id,
                                "I" + id,
                                "USD",
                                Script.getMultiplier(id),
                                Script.PRICE_SCALE,
                                Script.getQuantityScale(id)))));
    }

    Command createCommand(int id) {
        Operation operation = script.getOperation(id);
        if (operation instanceof Operation.Fill fill) {
            return createFill(id, 0, fill);
        }
        if (operation instanceof Operation.Group group) {
            return new Group(IntStream.range(0, group.legs().size())
                    .<Trade>mapToObj(index -> createFill(id, index, group.legs().get(index)))
                    .toList());
        }
        if (operation instanceof Operation.Cancel cancel) {
            return new Cancel(createFillId(id, 0), createFillId(cancel.originalId(), 0));
        }
        if (operation instanceof Operation.Correction correction) {
            return new Correction(
                    createFillId(id, 0),
                    createFillId(correction.originalId(), 0),
                    createExecution(id, correction.replacement()));
        }
        FillId fillId = FillId.ofBackOffice(TRADE_DATE, script.formatFillId(id, 0));
        if (operation instanceof Operation.Transfer transfer) {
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
        if (operation instanceof Operation.Split split) {
            return new Split(fillId, split.instrumentId(), split.factor(), 1, REASON);
        }
        if (operation instanceof Operation.Expiry expiry) {
            return new Expiry(fillId, expiry.instrumentId(), expiry.settlementPrice(), REASON);
        }
        Row change = ((Operation.Adjustment) operation).change();
        return new Adjustment(
                fillId, change.accountId(), change.instrumentId(), change.quantity(), change.cash(), REASON);
    }

    /** Returns operation {@code id} with the opposite side, if it is a fill. */
    Optional<Command> createAlteredFill(int id) {
        if (!(script.getOperation(id) instanceof Operation.Fill fill)) {
            return Optional.empty();
        }
        var altered = new Operation.Fill(
                fill.accountId(), fill.instrumentId(), fill.quantity().negate(), fill.price());
        return Optional.of(createFill(id, 0, altered));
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
