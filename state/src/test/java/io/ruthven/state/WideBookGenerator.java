package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createId;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Generates actions on a stock and its option, which have more holders than fit one record, amid bookings of several dates. */
final class WideBookGenerator {
    private static final int ACCOUNT_COUNT = 130;
    private static final int DAY_COUNT = 4;

    private final SplittableRandom random;
    private final List<FillId> fillIds = new ArrayList<>();
    private final List<FillId> reversibleIds = new ArrayList<>();
    private final List<FillId> actionIds = new ArrayList<>();
    private int commandCount;

    WideBookGenerator(long seed) {
        random = new SplittableRandom(seed);
    }

    List<Command> generateCommands() {
        if (commandCount++ == 0) {
            return generateBook();
        }
        int day = random.nextInt(DAY_COUNT);
        FillId id = createBackOfficeId(day, "b" + commandCount);
        int accountId = 1 + random.nextInt(ACCOUNT_COUNT);
        return List.of(
                switch (random.nextInt(40)) {
                    case 0, 1 -> addTo(actionIds, new Split(id, selectInstrument(), 3, 1 + random.nextInt(2), "split"));
                    case 2 ->
                        addTo(
                                actionIds,
                                new Expiry(
                                        id,
                                        OPTION,
                                        BigDecimal.ONE,
                                        new Expiry.Delivery(STOCK, BigDecimal.ONE, BigDecimal.TEN),
                                        "expiry"));
                    case 3, 4, 5 ->
                        actionIds.isEmpty() ? generateFill(day, accountId, STOCK) : generateReversal(actionIds);
                    case 6, 7 ->
                        addTo(
                                reversibleIds,
                                new OpeningPosition(
                                        id,
                                        ACCOUNT_COUNT - random.nextInt(10),
                                        selectInstrument(),
                                        generateQuantity(),
                                        BigDecimal.ONE,
                                        "opening"));
                    case 8 ->
                        addTo(
                                reversibleIds,
                                new Adjustment(
                                        id,
                                        accountId,
                                        selectInstrument(),
                                        generateQuantity(),
                                        BigDecimal.ONE,
                                        "break"));
                    case 9 -> reversibleIds.isEmpty() ? new Checkpoint() : generateReversal(reversibleIds);
                    case 10, 11, 12 -> new Cancel(createId(day, "c" + commandCount), selectRecent(fillIds));
                    case 13, 14, 15 ->
                        new Correction(
                                createId(day, "c" + commandCount),
                                selectRecent(fillIds),
                                new Execution(accountId, selectInstrument(), generateQuantity(), BigDecimal.ONE, 0));
                    case 16 -> random.nextInt(4) == 0 ? new Checkpoint() : new AdvanceLogTime();
                    default -> generateFill(day, accountId, selectInstrument());
                });
    }

    /** The last accounts have no row, so that they can be opened. */
    private List<Command> generateBook() {
        List<Command> commands = new ArrayList<>();
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            commands.add(new PutAccount(new Account(accountId, "holder-" + accountId, "")));
            if (accountId <= ACCOUNT_COUNT - 10) {
                commands.add(Group.of(generateFill(0, accountId, STOCK), generateFill(0, accountId, OPTION)));
            }
        }
        return commands;
    }

    private Fill generateFill(int day, int accountId, int instrumentId) {
        return addTo(
                fillIds,
                Fill.of(
                        createId(day, "f" + fillIds.size()),
                        accountId,
                        instrumentId,
                        generateQuantity(),
                        BigDecimal.TEN));
    }

    private Reversal generateReversal(List<FillId> ids) {
        FillId originalId = selectRecent(ids);
        LocalDate date = originalId.tradeDate().plusDays(random.nextInt(4) == 0 ? 1 : 0);
        return new Reversal(FillId.ofBackOffice(date, "undo" + commandCount), originalId, "error");
    }

    private static <B extends Booking> B addTo(List<FillId> ids, B booking) {
        ids.add(booking.id());
        return booking;
    }

    private FillId selectRecent(List<FillId> ids) {
        return ids.get(Math.max(0, ids.size() - 1 - random.nextInt(4)));
    }

    private int selectInstrument() {
        return random.nextInt(3) == 0 ? OPTION : STOCK;
    }

    /** A few have no exact result in a split of 3 for 2. */
    private BigDecimal generateQuantity() {
        return BigDecimal.valueOf((random.nextBoolean() ? 1L : -1L) * (random.nextInt(300) == 0 ? 1 : 8));
    }
}
