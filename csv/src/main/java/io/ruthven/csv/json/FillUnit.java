package io.ruthven.csv.json;

import io.ruthven.csv.InputRow;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.FillParser;
import io.ruthven.csv.booking.InstrumentUnits;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.csv.booking.UnknownNames;
import io.ruthven.csv.table.Table;
import io.ruthven.csv.table.TableRow;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Trade;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** The fills of one command: consecutive fills with one non-empty group ID, or a single fill with an empty one. */
public final class FillUnit {
    /** This many of the largest possible corrections fit in one submission. */
    public static final int MAX_FILL_COUNT = 1024;

    private final String groupId;
    private final List<Trade> trades = new ArrayList<>(1);
    private final List<InputRow> fills = new ArrayList<>(1);

    /** Set during parsing if a fill has an unknown name. */
    private Reason nameReason = Reason.NONE;

    private FillUnit(String groupId) {
        this.groupId = groupId;
    }

    /** Returns the objects of the array {@code fills} of {@code parent}. */
    public static List<JsonFields> listFills(JsonFields parent) {
        List<JsonFields> fills = parent.getObjects("fills");
        if (fills.size() > MAX_FILL_COUNT) {
            throw new JsonInputException(
                    "the request has " + fills.size() + " fills; the limit is " + MAX_FILL_COUNT, true);
        }
        return fills;
    }

    /** Throws {@link JsonInputException} if any field of any fill is invalid. */
    public static List<FillUnit> parseUnits(
            List<JsonFields> fills, FieldResolver resolver, IntSupplier stateMachineVersion) {
        List<FillUnit> units = new ArrayList<>(fills.size());
        for (JsonFields fill : fills) {
            FillParser parser = new FillParser(fill::getField, resolver, stateMachineVersion);
            createUnitsCheck(fill, resolver).run();
            fill.checkAllRequested();
            appendFill(units, parser, fill, resolver);
        }
        return units;
    }

    /** Throws {@link io.ruthven.csv.table.TableInputException} if any field of any row is invalid. */
    public static List<FillUnit> parseUnits(Table table, FieldResolver resolver, IntSupplier stateMachineVersion) {
        TableRow cursor = table.openRow(0);
        FillParser parser = new FillParser(cursor::getField, resolver, stateMachineVersion);
        Runnable unitsCheck = createUnitsCheck(cursor, resolver);
        table.checkAllRequested();
        List<FillUnit> units = new ArrayList<>(table.getRowCount());
        for (int index = 0; index < table.getRowCount(); index++) {
            cursor.moveTo(index);
            unitsCheck.run();
            appendFill(units, parser, table.openRow(index), resolver);
        }
        return units;
    }

    private static Runnable createUnitsCheck(InputRow fill, FieldResolver resolver) {
        return InstrumentUnits.createUnitsCheck(
                        fill::getField, fill.getField(ReferenceIndex.INSTRUMENT_COLUMN), resolver.instruments())
                .orElse(() -> {});
    }

    private static void appendFill(List<FillUnit> units, FillParser parser, InputRow fill, FieldResolver resolver) {
        String groupId = parser.getGroupId();
        if (groupId.isEmpty()
                || units.isEmpty()
                || !units.get(units.size() - 1).groupId.equals(groupId)) {
            units.add(new FillUnit(groupId));
        }
        FillUnit unit = units.get(units.size() - 1);
        if (unit.trades.size() == Group.MAX_MEMBER_COUNT) {
            throw fill.createError("group_id '" + groupId + "' has more than " + Group.MAX_MEMBER_COUNT + " fills");
        }
        try {
            unit.addFill(parser, fill, resolver);
        } catch (InvalidCommandException e) {
            throw fill.createError(String.valueOf(e.getMessage()));
        }
    }

    public boolean isGroup() {
        return !groupId.isEmpty();
    }

    /** Returns the trades, with a placeholder for each that has an unknown name. */
    public List<Trade> getTrades() {
        return trades;
    }

    /** Returns the input of each of {@link #getTrades}. */
    public List<InputRow> getFills() {
        return fills;
    }

    public Command toCommand() {
        return isGroup() ? new Group(trades) : trades.get(0);
    }

    /** Returns {@link Reason#NONE} unless a fill has an unknown name; see {@link UnknownNames#convertResult}. */
    public Reason getNameReason() {
        return nameReason;
    }

    private void addFill(FillParser parser, InputRow fill, FieldResolver resolver) {
        fills.add(fill);
        try {
            trades.add(parser.parseTrade());
        } catch (RowRejectedException e) {
            nameReason = e.getReason();
            trades.add(UnknownNames.createPlaceholder(fill::getField, resolver));
        }
    }
}
