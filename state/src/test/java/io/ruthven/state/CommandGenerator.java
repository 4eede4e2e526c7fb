package io.ruthven.state;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.command.Transfer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Generates commands from few identities and extreme amounts, so that repeats, chains and overflows are frequent. */
final class CommandGenerator {
    private final SplittableRandom random;
    private final List<Command> bookings = new ArrayList<>();

    CommandGenerator(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns a command that {@link ReferenceModel} covers. */
    Command generateBooking() {
        if (!bookings.isEmpty() && random.nextInt(10) == 0) {
            Command earlier = bookings.get(random.nextInt(bookings.size()));
            return earlier instanceof Trade trade && random.nextInt(4) == 0
                    ? Group.of(generateTrade(), trade)
                    : earlier;
        }
        FillId id = Commands.createBackOfficeId("b" + random.nextInt(30));
        Command command = switch (random.nextInt(40)) {
            case 0, 1 ->
                new Adjustment(
                        id,
                        selectAccount(),
                        selectInstrument(),
                        generateAmount(),
                        generateAmount().movePointRight(random.nextInt(12)),
                        "break");
            case 2, 3 -> new Transfer(id, 1, 2, selectInstrument(), generateAmount(), generateAmount(), "give-up");
            case 4 -> new Expiry(id, selectInstrument(), BigDecimal.valueOf(random.nextInt(3)), "expiry");
            case 5 -> new Split(id, selectInstrument(), 1 + random.nextInt(3), 1 + random.nextInt(2), "split");
            case 6, 7, 8, 9, 10 ->
                new Group(Stream.generate(this::generateTrade)
                        .limit(1 + random.nextInt(3))
                        .toList());
            default -> generateTrade();
        };
        bookings.add(command);
        return command;
    }

    /** Returns commands of any type for a log whose last position is {@code position}. */
    List<Command> generateCommands(long position) {
        String name = "n" + random.nextInt(40);
        if (random.nextInt(50) == 0) {
            return MarksVersion.of(
                            name,
                            List.of(new Mark(selectInstrument(), generateAmount())),
                            List.of(new ExchangeRate("EUR", "USD", new BigDecimal("1.08"))))
                    .toCommands();
        }
        long recentPosition = Math.max(0, position - random.nextInt(4));
        return List.of(
                switch (random.nextInt(70)) {
                    case 0, 1, 2, 3 -> new CreateCut(name, "");
                    case 4 -> new Checkpoint();
                    case 5 -> Commands.createPin(random.nextInt(2), name, random.nextBoolean(), true);
                    case 6 -> new CloseDates(Commands.DATE.plusDays(random.nextInt(2)), position, "checksum", false);
                    case 7 ->
                        new PutInstrument(
                                new Instrument(selectInstrument(), name, BigDecimal.valueOf(1 + random.nextInt(2))));
                    case 8 -> new PutAccount(new Account(selectAccount(), name, "desk"));
                    case 9 -> new ReleaseCut(recentPosition);
                    case 10 -> new SetRetention(random.nextInt(2) * 100L);
                    case 11 -> new DismissPending(generateId(), "never sent");
                    case 12 -> new Genesis(new UUID(random.nextLong(), 0), random.nextLong(), StateMachine.VERSION);
                    case 13 ->
                        new OpeningPosition(
                                Commands.createBackOfficeId(name),
                                selectAccount(),
                                selectInstrument(),
                                generateAmount(),
                                generateAmount(),
                                "opening");
                    case 14, 15 ->
                        new ChecksumReport(ChecksumReport.Subject.CUT, recentPosition, 1 + random.nextInt(3), 0, "00");
                    default -> generateBooking();
                });
    }

    private Trade generateTrade() {
        FillId id = generateId();
        FillId originalId = generateId();
        int choice = id.equals(originalId) ? 0 : random.nextInt(10);
        if (choice == 9) {
            return new Cancel(id, originalId);
        }
        Execution execution = new Execution(selectAccount(), selectInstrument(), generateAmount(), generateAmount(), 0);
        return choice < 5 ? new Fill(id, execution) : new Correction(id, originalId, execution);
    }

    private FillId generateId() {
        return Commands.createId(random.nextInt(2), "f" + random.nextInt(50));
    }

    private int selectAccount() {
        return random.nextInt(30) == 0 ? 999 : Commands.ACCOUNT_IDS.get(random.nextInt(Commands.ACCOUNT_IDS.size()));
    }

    private int selectInstrument() {
        return random.nextInt(30) == 0
                ? 999
                : Commands.INSTRUMENTS
                        .get(random.nextInt(Commands.INSTRUMENTS.size()))
                        .id();
    }

    private BigDecimal generateAmount() {
        long sign = random.nextBoolean() ? 1 : -1;
        return switch (random.nextInt(12)) {
            case 0 -> BigDecimal.valueOf(sign * (Long.MAX_VALUE - random.nextInt(50)));
            case 1 -> BigDecimal.valueOf(sign * (Long.MAX_VALUE >> random.nextInt(40)));
            case 2 -> BigDecimal.valueOf(sign * random.nextInt(10_000), random.nextInt(4));
            default -> BigDecimal.valueOf(sign * random.nextInt(50));
        };
    }
}
