package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Generates mostly fills, their first amendments and opening positions, and rarely each event that needs the general rules. */
final class AmendmentGenerator {
    /** The accounts from 1 to this ID must be defined, and the next must not. */
    static final int ACCOUNT_COUNT = 30;

    private final SplittableRandom random;
    private final boolean hasExtremeAmounts;
    private final List<Trade> trades = new ArrayList<>();
    private FillId lastBackOfficeId = Commands.createBackOfficeId("none");
    private int idCount;
    private int day;

    AmendmentGenerator(long seed, boolean hasExtremeAmounts) {
        this.random = new SplittableRandom(seed);
        this.hasExtremeAmounts = hasExtremeAmounts;
    }

    /** Returns the next commands for a log whose last position is {@code position}. */
    List<Command> generateCommands(long position) {
        int instrumentId = selectInstrument();
        return switch (trades.isEmpty() ? -1 : random.nextInt(250)) {
            case 0 -> List.of(new Split(createBackOfficeId(), instrumentId, 2, 1, "split"));
            case 1 -> List.of(new Expiry(createBackOfficeId(), instrumentId, BigDecimal.ONE, "expiry"));
            case 2, 3, 24, 25, 26, 27, 28, 29 ->
                List.of(new OpeningPosition(
                        createBackOfficeId(),
                        selectAccount(),
                        instrumentId,
                        generateAmount(),
                        generateAmount(),
                        "opening"));
            case 4 ->
                List.of(new Reversal(Commands.createBackOfficeId(day + 1, "r" + idCount++), lastBackOfficeId, "error"));
            case 5 ->
                List.of(
                        Commands.createPin(++day, "eod-" + day, false, true),
                        new CloseDates(DATE.plusDays(day), position + 1, "checksum", true));
            case 6 ->
                List.of(
                        new Retirement(createBackOfficeId(), instrumentId, true, "retired"),
                        new PutInstrument(new Instrument(9, "NEW", BigDecimal.valueOf(1 + random.nextInt(3)))));
            case 7 -> List.of(new Checkpoint());
            case 8 -> List.of(new Genesis(new UUID(1, 2), 42, StateMachine.VERSION));
            case 9, 10, 11, 12, 13, 14 -> List.of(selectTrade());
            case 15, 16, 17 -> List.of(Group.of(generateTrade(), generateTrade()));
            case 18, 19, 20, 21, 22, 23 -> {
                Trade first = generateTrade();
                Trade second = generateAmendment(first);
                trades.add(second);
                yield List.of(second, first);
            }
            default -> List.of(generateTrade());
        };
    }

    private Trade generateTrade() {
        Trade trade = trades.isEmpty() || random.nextInt(10) < 7
                ? new Fill(createId(), generateExecution())
                : generateAmendment(selectTrade());
        trades.add(trade);
        return trade;
    }

    private Trade generateAmendment(Trade original) {
        Execution contents =
                original instanceof Fill fill && random.nextInt(5) > 0 ? fill.execution() : generateExecution();
        return switch (random.nextInt(10)) {
            case 0, 1 -> new Cancel(createId(), original.id());
            case 2 -> new Cancel(createId(), original.id(), contents.accountId(), contents.instrumentId(), true);
            case 3, 4 -> new Cancel(createId(), original.id(), contents.accountId(), 0, false, contents.quantity());
            case 5 -> new Correction(createId(), original.id(), contents);
            default -> new Correction(createId(), original.id(), generateExecution(), random.nextBoolean());
        };
    }

    private Trade selectTrade() {
        return trades.get(trades.size() - 1 - random.nextInt(Math.min(trades.size(), random.nextBoolean() ? 10 : 200)));
    }

    private FillId createId() {
        String text = random.nextBoolean() ? "t" + idCount++ : new UUID(random.nextLong(), idCount++).toString();
        return Commands.createId(
                day + (random.nextInt(6) == 0 ? 1 : 0),
                random.nextInt(40) == 0 ? RebookedIds.formatText(Commands.createId(day - 1, text)) : text);
    }

    private FillId createBackOfficeId() {
        lastBackOfficeId = Commands.createBackOfficeId(day + random.nextInt(2), "b" + idCount++);
        return lastBackOfficeId;
    }

    private Execution generateExecution() {
        return new Execution(
                selectAccount(), selectInstrument(), generateAmount(), generateAmount(), random.nextInt(2));
    }

    private int selectAccount() {
        return random.nextBoolean() ? 1 : 1 + random.nextInt(ACCOUNT_COUNT + 1);
    }

    private int selectInstrument() {
        return random.nextInt(30) == 0
                ? 9
                : Commands.INSTRUMENTS
                        .get(random.nextInt(Commands.INSTRUMENTS.size()))
                        .id();
    }

    private BigDecimal generateAmount() {
        long sign = random.nextBoolean() ? 1 : -1;
        if (hasExtremeAmounts && random.nextInt(12) == 0) {
            return BigDecimal.valueOf(sign * (Long.MAX_VALUE >> random.nextInt(8)));
        }
        return BigDecimal.valueOf(sign * random.nextInt(100), random.nextInt(10) == 0 ? random.nextInt(4) : 0);
    }
}
