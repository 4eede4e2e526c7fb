package io.ruthven.http;

import io.ruthven.csv.InputField;
import io.ruthven.csv.InputRow;
import io.ruthven.csv.KeyKind;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Watermark;

/** A trade, and which of its IDs the request gave by name. A name may have had another ID when the trade was first sent. */
record NamedTrade(Trade trade, boolean namesAccount, boolean namesInstrument) {
    static NamedTrade of(Trade trade, InputRow fields) {
        return new NamedTrade(
                trade,
                mayBeName(fields.getField(ReferenceIndex.ACCOUNT_COLUMN)),
                mayBeName(fields.getField(ReferenceIndex.INSTRUMENT_COLUMN)));
    }

    boolean hasName() {
        return namesAccount || namesInstrument;
    }

    /** Returns whether the booking with this trade's identity differs from it at most in the IDs of its names. */
    boolean mayBeBooked(ApiCall call, Watermark decidedAt) {
        return HistoryPage.decode(
                        call.runQueryAfter(decidedAt, new Query.Fill(trade.id().toBytes()))
                                .fragment())
                .entries()
                .stream()
                .anyMatch(entry -> entry.command() instanceof Trade booked
                        && omitNamedIds(trade).hasSameContents(omitNamedIds(booked)));
    }

    private Trade omitNamedIds(Trade source) {
        if (source instanceof Cancel cancel) {
            return new Cancel(
                    cancel.id(),
                    cancel.originalId(),
                    namesAccount ? 0 : cancel.accountId(),
                    namesInstrument ? 0 : cancel.instrumentId(),
                    false);
        }
        return source instanceof Correction correction
                ? new Correction(correction.id(), correction.originalId(), omitNamedIds(correction.execution()))
                : new Fill(source.id(), omitNamedIds(((Fill) source).execution()));
    }

    private Execution omitNamedIds(Execution execution) {
        return new Execution(
                namesAccount ? 1 : execution.accountId(),
                namesInstrument ? 1 : execution.instrumentId(),
                execution.quantity(),
                execution.price(),
                0);
    }

    private static boolean mayBeName(InputField field) {
        return !field.isEmpty() && (field.getKeyKind() != KeyKind.ID || !field.isNumber());
    }
}
