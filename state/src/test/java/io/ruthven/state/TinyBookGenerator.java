package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createId;

import io.ruthven.protocol.command.AbandonMigration;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.BindIdRecipe;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.DescribeCut;
import io.ruthven.protocol.command.DescribeLocalRows;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.HeldReport;
import io.ruthven.protocol.command.IdRecipe;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.JoinCopies;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.ReleaseRows;
import io.ruthven.protocol.command.RemoveCopy;
import io.ruthven.protocol.command.Resend;
import io.ruthven.protocol.command.ResetLogTime;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.RetractHeld;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.UpdateInstrument;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Generates every type of command for two accounts and few units, so that rows are often flat and dates end often. */
final class TinyBookGenerator {
    private static final List<Integer> INSTRUMENT_IDS = List.of(STOCK, OPTION, 9);
    private static final PieceHash ZERO_HASH = new PieceHash(0, 0, 0, 0);

    private final SplittableRandom random;
    private final List<Command> bookings = new ArrayList<>();
    private List<Trade> aliasedMembers = List.of();
    private int day;
    /** Consecutive seeds start at different maintenance commands and take them in turn, so a few dozen cover all of them. */
    private int maintenanceIndex;

    TinyBookGenerator(long seed) {
        random = new SplittableRandom(seed);
        maintenanceIndex = 3 * (int) seed;
    }

    /** Returns the next commands for a log whose last position is {@code position}. */
    List<Command> generateCommands(long position) {
        String name = "n" + random.nextInt(20);
        long recentPosition = Math.max(1, position - random.nextInt(4));
        return switch (random.nextInt(60)) {
            case 0, 1, 2, 3 -> generateEndOfDay(position);
            case 4, 5, 6 -> List.of(new Checkpoint());
            case 7, 8 -> List.of(new PutInstrument(generateInstrument(name)));
            case 9 ->
                List.of(new UpdateInstrument(generateInstrument(name), Set.of(UpdateInstrument.Field.MULTIPLIER)));
            case 10 ->
                List.of(
                        new PutAccount(new Account(1, name, "")),
                        createPutAccounts(new Account(2, name, ""), new Account(1, name + "\u00e9", name)),
                        new UpdateAccount(new Account(2, name, name), Set.of(UpdateAccount.Field.DESK)));
            case 22, 23 -> List.of(generateAttributes(name), generateAttributes(name));
            case 11 -> generateMarks(name).toCommands();
            case 12 ->
                generateMarks(name)
                        .toCommands("", DATE.plusDays(day).atStartOfDay().atOffset(ZoneOffset.UTC));
            case 13, 14 -> List.of(new CreateCut("cut-" + position, ""));
            case 15 ->
                Stream.generate(() -> generateMaintenance(name, recentPosition))
                        .limit(4)
                        .flatMap(command -> command instanceof DeleteHistory deletion
                                ? Stream.of(new DeleteHistory(deletion.position(), false), deletion)
                                : Stream.of(command))
                        .toList();
            case 16, 17, 18, 19, 20, 21 -> List.of(generateBooking(), generateAliasedGroup());
            default -> List.of(generateBooking());
        };
    }

    /** Does {@link #generateCommands}, but often returns legs or a repeat of a recent group, with a new alias check. */
    List<Command> generateAliasCommands(long position) {
        if (random.nextBoolean()) {
            return generateCommands(position);
        }
        if (aliasedMembers.isEmpty() || random.nextBoolean()) {
            Trade first = generateTrade();
            Trade second = generateTrade();
            aliasedMembers = random.nextInt(4) == 0 && (first instanceof Fill) == (second instanceof Fill)
                    ? List.of(first, second)
                    : List.of(first);
        }
        AliasCheck check = new AliasCheck(1, 1, "012", random.nextInt(-1, 3), random.nextInt(3), random.nextBoolean());
        if (aliasedMembers.get(0) instanceof Fill fill && random.nextInt(3) == 0) {
            FillId alias = check.replaceCode(fill.id(), check.codes().charAt(random.nextInt(3)));
            return List.of(new Group(List.of(new Fill(alias, fill.execution())), check));
        }
        return List.of(new Group(aliasedMembers, check));
    }

    private List<Command> generateEndOfDay(long position) {
        LocalDate date = DATE.plusDays(++day);
        List<Command> commands = new ArrayList<>(List.of(
                Commands.createPin(day, "eod-" + day, false, true),
                random.nextInt(5) == 0
                        ? new FreezeDates(date, true)
                        : new CloseDates(date, position, "checksum", true)));
        INSTRUMENT_IDS.forEach(id -> commands.add(
                new Retirement(createBackOfficeId(day, "retire-" + id), id, random.nextInt(8) == 0, "flat")));
        return commands;
    }

    private Command generateMaintenance(String name, long position) {
        List<Command> commands = List.of(
                new ReleaseCut(position),
                new SetRetention(random.nextInt(2) * 1000L),
                new DeleteHistory(position / 2),
                new CreatePastCut(name, position),
                new CreatePastCut(name, position, true),
                new DescribeCut(position, new UUID(1, 2), StateFixture.START_MICROS, ""),
                new AdvanceLogTime(),
                new ResetLogTime(),
                new DefineSource(1, LocalDate.of(2026, 3, 2), null),
                new BindIdRecipe(1, LocalDate.of(2026, 3, 3), new IdRecipe("new", false), new IdRecipe("old", true)),
                new FinishDate(1, LocalDate.of(2026, 3, 2)),
                new Resend(LocalDate.of(2026, 3, 3), 1, position, StateFixture.START_MICROS, 1, position),
                new DismissPending(generateId(), "never sent"),
                new RestoreMarks(name, 1, false, new byte[1]),
                new Genesis(new UUID(random.nextLong(), 0), 0, StateMachine.VERSION),
                new StartSharding(2),
                new RegisterShard(1, name, new UUID(0, position), position),
                new AssignCopy(1, List.of(0)),
                new SliceReport(
                        position,
                        1,
                        new UUID(0, 0),
                        List.of(new SlicePiece(0, ZERO_HASH, new SliceSummary(0, 0, 0))),
                        0),
                new WatchRows(List.of(WatchTarget.ofInstrument(STOCK))),
                new RowValues(position, RowValues.Progress.LOADED, List.of(), List.of()),
                new ReleaseRows(position),
                new ResumeClient(position),
                new StageChanges(1, true, new byte[] {1, 0}, List.of()),
                new CommitAction(
                        position,
                        new Split(createBackOfficeId(name), STOCK, 2, 1, "split"),
                        1,
                        Result.ofApplied(position),
                        List.of(),
                        PlanSummary.EMPTY),
                new RowReport(position, 1, new UUID(0, 0), false, List.of()),
                new CheckpointSlices(random.nextBoolean()),
                new FileReport(
                        position, 1, new UUID(0, 0), List.of(new SliceFile(0, 1, 0, new SliceSummary(0, 0, 0))), 0),
                new HeldReport(1, new UUID(0, 0), List.of(new CopyState(0, position, position))),
                new RemoveCopy(1, List.of(0)),
                new RetractHeld(1, new UUID(0, 0), List.of(0)),
                new JoinCopies(1, new UUID(0, 0)),
                new PressureReport(1, new UUID(0, 0), false, true),
                new DrainShard(1, random.nextBoolean()),
                new StartMigration(2),
                new DescribeLocalRows(position, 1, 0, 0, false),
                new DropLocalRows(),
                new AbandonMigration(),
                new MarkRead(1, new Selection.Rows("", STOCK, false)),
                new MarkRead(1, new Selection.Accounts(List.of(name), Selection.Accounts.Scope.ONLY_KEYS)),
                new HeaderReport(position, 1, ZERO_HASH, ZERO_HASH),
                new ChecksumReport(ChecksumReport.Subject.CUT, position, 1 + random.nextInt(3), 0, "00"));
        return commands.get(Math.floorMod(maintenanceIndex++, commands.size()));
    }

    private Command generateBooking() {
        FillId id = generateBackOfficeId();
        FillId originalId = createBackOfficeId(day, "b" + random.nextInt(6));
        int instrumentId = selectInstrument();
        Command command = switch (random.nextInt(24)) {
            case 0 -> new OpeningPosition(id, 2, instrumentId, generateQuantity(), BigDecimal.ONE, "opening");
            case 11 ->
                new OpeningBatch(
                        id,
                        new OpeningRows.Builder()
                                .addRow(2, instrumentId, generateQuantity(), BigDecimal.ONE)
                                .addRow(Integer.MAX_VALUE, selectInstrument(), generateQuantity(), BigDecimal.TEN)
                                .takeRows(),
                        "opening");
            case 1 -> new Adjustment(id, 1, instrumentId, generateQuantity(), BigDecimal.ONE, "break");
            case 2 -> new Transfer(id, 1, 2, instrumentId, BigDecimal.ONE, BigDecimal.ONE, "give-up");
            case 3 -> new Split(id, instrumentId, 2, 1, "split");
            case 4 ->
                new Expiry(
                        id,
                        instrumentId,
                        BigDecimal.ONE,
                        instrumentId == OPTION ? new Expiry.Delivery(STOCK, BigDecimal.ONE, BigDecimal.ONE) : null,
                        "expiry");
            case 5, 6 ->
                new Reversal(
                        createBackOfficeId(day + random.nextInt(2), "undo-" + originalId.text()), originalId, "error");
            case 7, 8 -> Group.of(generateTrade(), generateTrade());
            case 9, 10 ->
                bookings.isEmpty()
                        ? generateTrade()
                        : bookings.get(Math.max(0, bookings.size() - 1 - random.nextInt(5)));
            default -> generateTrade();
        };
        bookings.add(command);
        return command;
    }

    /** Some targets are unknown or retired, and accounts and instruments compete for one name. */
    private SetAttributes generateAttributes(String value) {
        boolean isAccount = random.nextBoolean();
        List<String> names = List.of(
                random.nextInt(9) == 0 ? "shared" : (isAccount ? "entity" : "sector") + random.nextInt(3),
                isAccount ? "region" : "rating");
        SetAttributes.Builder builder =
                new SetAttributes.Builder(isAccount ? AttributeOwner.ACCOUNT : AttributeOwner.INSTRUMENT, names);
        for (int count = random.nextInt(4); count > 0; count--) {
            builder.tryAddTarget(
                    isAccount ? 1 + random.nextInt(random.nextInt(9) == 0 ? 99 : 2) : selectInstrument(),
                    random.nextBoolean()
                            ? Map.of(names.get(random.nextInt(2)), "")
                            : Map.of(names.get(0), value, names.get(1), "\u00e9"));
        }
        return builder.takeCommand();
    }

    private static PutAccounts createPutAccounts(Account... accounts) {
        PutAccounts.Builder builder = new PutAccounts.Builder();
        List.of(accounts).forEach(builder::tryAddAccount);
        return builder.takeCommand();
    }

    private Group generateAliasedGroup() {
        return new Group(
                List.of(generateTrade()), new AliasCheck(1, 1, "012", random.nextInt(3), 0, random.nextBoolean()));
    }

    private Trade generateTrade() {
        FillId id = generateId();
        FillId originalId = generateId();
        Execution execution = new Execution(
                1 + random.nextInt(2),
                selectInstrument(),
                generateQuantity(),
                BigDecimal.valueOf(1 + random.nextInt(3)),
                0);
        return switch (id.equals(originalId) ? -1 : random.nextInt(8)) {
            case 0 -> new Cancel(id, originalId, random.nextInt(3), 0, false, BigDecimal.valueOf(random.nextInt(2)));
            case 1 -> new Correction(id, originalId, execution, random.nextBoolean());
            default -> new Fill(id, execution);
        };
    }

    private Instrument generateInstrument(String symbol) {
        return new Instrument(selectInstrument(), symbol, BigDecimal.valueOf(1 + random.nextInt(2)));
    }

    private MarksVersion generateMarks(String name) {
        return MarksVersion.of(name, List.of(new Mark(STOCK, BigDecimal.valueOf(random.nextInt(100)))), List.of());
    }

    private FillId generateId() {
        return createId(generateDay(), "f" + random.nextInt(6));
    }

    private FillId generateBackOfficeId() {
        return createBackOfficeId(generateDay(), "b" + random.nextInt(6));
    }

    private int generateDay() {
        return day + (random.nextInt(4) == 0 ? random.nextInt(-1, 3) : 0);
    }

    private int selectInstrument() {
        return INSTRUMENT_IDS.get(random.nextInt(INSTRUMENT_IDS.size()));
    }

    private BigDecimal generateQuantity() {
        return BigDecimal.valueOf(random.nextBoolean() ? 1 : -1);
    }
}
