package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Status;
import java.time.LocalDate;

/**
 * Selects history entries. With an account or an instrument, only entries that changed a matching row are selected.
 *
 * @param accountId 0 for any
 * @param instrumentId 0 for any
 * @param firstEpochDay the first trade date, inclusive; entries other than applied bookings have day 0
 * @param lastEpochDay the last trade date, inclusive
 * @param allCommands also selects administrative commands and bookings that were not applied
 */
public record HistoryFilter(int accountId, int instrumentId, int firstEpochDay, int lastEpochDay, boolean allCommands) {
    public static HistoryFilter ofRows(int accountId, int instrumentId, boolean allCommands) {
        return new HistoryFilter(accountId, instrumentId, 0, Integer.MAX_VALUE, allCommands);
    }

    public static HistoryFilter ofDate(LocalDate tradeDate) {
        int epochDay = Math.toIntExact(tradeDate.toEpochDay());
        return new HistoryFilter(0, 0, epochDay, epochDay, false);
    }

    public static HistoryFilter ofDatesAfter(LocalDate tradeDate) {
        return new HistoryFilter(0, 0, Math.toIntExact(tradeDate.toEpochDay() + 1), Integer.MAX_VALUE, false);
    }

    /** Returns this filter restricted to an inclusive range of trade dates. */
    public HistoryFilter withDates(LocalDate firstDate, LocalDate lastDate) {
        return new HistoryFilter(
                accountId, instrumentId, clampEpochDay(firstDate), clampEpochDay(lastDate), allCommands);
    }

    private static int clampEpochDay(LocalDate date) {
        return (int) Math.max(0, Math.min(Integer.MAX_VALUE, date.toEpochDay()));
    }

    public boolean selectsAllRows() {
        return accountId == 0 && instrumentId == 0;
    }

    public boolean matchesDate(int epochDay) {
        return epochDay >= firstEpochDay && epochDay <= lastEpochDay;
    }

    public boolean matchesRow(int rowAccountId, int rowInstrumentId) {
        return (accountId == 0 || accountId == rowAccountId) && (instrumentId == 0 || instrumentId == rowInstrumentId);
    }

    public boolean matchesChange(RowChange change) {
        return matchesRow(change.accountId(), change.instrumentId());
    }

    /** Applies every condition except the trade date. */
    public boolean matchesEntry(HistoryEntry entry) {
        boolean booked = entry.command() instanceof Booking && entry.result().status() == Status.APPLIED;
        return (booked || allCommands) && (selectsAllRows() || entry.hasChange(accountId, instrumentId));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(accountId).writeVarLong(instrumentId);
        writer.writeVarLong(firstEpochDay).writeVarLong(lastEpochDay).writeBoolean(allCommands);
    }

    public static HistoryFilter decode(ByteReader reader) {
        return new HistoryFilter(
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readBoolean());
    }
}
