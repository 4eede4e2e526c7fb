package io.ruthven.eod.history;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.InstrumentBooking;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Maps history entries to columns, for both JSON and CSV. */
public final class EntryFields {
    private EntryFields() {}

    /** Returns the fields of the command and its result, without the row changes. */
    public static Map<HistoryColumn, Object> describeEntry(HistoryEntry entry) {
        Map<HistoryColumn, Object> fields = new EnumMap<>(HistoryColumn.class);
        fields.put(HistoryColumn.POSITION, entry.position());
        fields.put(HistoryColumn.TIME, EpochMicros.toInstant(entry.timestampMicros()));
        fields.put(HistoryColumn.ACTION, getAction(entry.command()));
        fields.put(HistoryColumn.PRINCIPAL, entry.principal());
        fields.put(HistoryColumn.STATUS, entry.result().status().getLabel());
        fields.put(HistoryColumn.STATUS_REASON, entry.result().reason().getLabel());
        if (entry.command() instanceof Booking booking) {
            addBooking(fields, booking);
        } else {
            fields.put(HistoryColumn.DETAIL, entry.command().toString());
        }
        return fields;
    }

    public static Map<HistoryColumn, Object> addChange(Map<HistoryColumn, Object> fields, RowChange change) {
        fields.put(HistoryColumn.ACCOUNT_ID, change.accountId());
        fields.put(HistoryColumn.INSTRUMENT_ID, change.instrumentId());
        fields.put(HistoryColumn.QUANTITY_CHANGE, change.quantity());
        fields.put(HistoryColumn.CASH_CHANGE, change.cash());
        return fields;
    }

    /** Uses the names of {@code load fills} where it has one. */
    private static String getAction(Command command) {
        return switch (command.getType()) {
            case FILL -> "new";
            case CORRECTION, CHECKED_CORRECTION -> "correct";
            case CHECKED_CANCEL -> "cancel";
            case DELIVERING_EXPIRY -> "expiry";
            default -> command.getType().name().toLowerCase(Locale.ROOT);
        };
    }

    private static void addBooking(Map<HistoryColumn, Object> fields, Booking booking) {
        fields.put(HistoryColumn.TRADE_DATE, booking.id().tradeDate());
        fields.put(HistoryColumn.SOURCE, booking.id().source());
        fields.put(HistoryColumn.FILL_ID, booking.id().text());
        if (booking instanceof Amendment amendment) {
            fields.put(HistoryColumn.ORIGINAL_TRADE_DATE, amendment.originalId().tradeDate());
            fields.put(HistoryColumn.ORIGINAL_FILL_ID, amendment.originalId().text());
        }
        if (booking instanceof Fill fill) {
            addExecution(fields, fill.execution());
        } else if (booking instanceof Correction correction) {
            addExecution(fields, correction.execution());
        } else if (booking instanceof BackOfficeBooking backOffice) {
            addBackOfficeBooking(fields, backOffice);
        }
    }

    private static void addExecution(Map<HistoryColumn, Object> fields, Execution execution) {
        fields.put(HistoryColumn.ACCOUNT_ID, execution.accountId());
        fields.put(HistoryColumn.INSTRUMENT_ID, execution.instrumentId());
        fields.put(HistoryColumn.QUANTITY, execution.quantity());
        fields.put(HistoryColumn.PRICE, execution.price());
        if (execution.timeMicros() != 0) {
            fields.put(HistoryColumn.EXECUTION_TIME, EpochMicros.toInstant(execution.timeMicros()));
        }
    }

    private static void addBackOfficeBooking(Map<HistoryColumn, Object> fields, BackOfficeBooking booking) {
        if (booking instanceof InstrumentBooking named) {
            fields.put(HistoryColumn.INSTRUMENT_ID, named.instrumentId());
        }
        if (booking instanceof Reversal reversal) {
            fields.put(HistoryColumn.ORIGINAL_TRADE_DATE, reversal.originalId().tradeDate());
            fields.put(HistoryColumn.ORIGINAL_FILL_ID, reversal.originalId().text());
        }
        fields.put(HistoryColumn.REASON, booking.reason());
        if (booking instanceof OpeningPosition opening) {
            fields.put(HistoryColumn.ACCOUNT_ID, opening.accountId());
            fields.put(HistoryColumn.QUANTITY, opening.quantity());
        } else if (booking instanceof Adjustment adjustment) {
            fields.put(HistoryColumn.ACCOUNT_ID, adjustment.accountId());
            fields.put(HistoryColumn.QUANTITY, adjustment.quantity());
        } else if (booking instanceof Transfer transfer) {
            fields.put(HistoryColumn.PRICE, transfer.price());
            fields.put(
                    HistoryColumn.DETAIL, "from account " + transfer.fromAccountId() + " to " + transfer.toAccountId());
        } else if (booking instanceof Expiry expiry) {
            fields.put(HistoryColumn.PRICE, expiry.settlementPrice());
            Expiry.Delivery delivery = expiry.delivery();
            if (delivery != null) {
                fields.put(
                        HistoryColumn.DETAIL,
                        "each unit delivers " + delivery.quantity().toPlainString() + " of instrument "
                                + delivery.instrumentId() + " at "
                                + delivery.price().toPlainString());
            }
        } else if (booking instanceof Split split) {
            fields.put(HistoryColumn.DETAIL, split.numerator() + " for " + split.denominator());
        }
    }
}
