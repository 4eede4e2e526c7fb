package io.ruthven.state.booking.trade;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.BookingRecords;
import io.ruthven.state.booking.context.ChainLink;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.prepare.AmendmentEffects;
import io.ruthven.state.prepare.BookingPlanner;
import io.ruthven.state.prepare.InstrumentView;
import io.ruthven.state.prepare.OpeningEffects;
import io.ruthven.state.prepare.PreparedChange;
import io.ruthven.state.prepare.ReferenceView;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates, on any thread, the rules that need no state but accounts and instruments. It declines every rejection. */
public final class StatelessRules implements BookingPlanner {
    private static final int DEPTH = 1;

    private final ByteWriter buffer = new ByteWriter();

    @Override
    public @Nullable OpeningEffects planOpening(OpeningPosition opening, ReferenceView reference) {
        EncodedChanges encoded = new EncodedChanges();
        PreparedChange change = tryPrepareChange(
                opening.accountId(),
                opening.instrumentId(),
                units -> new RowChange(opening.accountId(), opening.instrumentId(), opening.quantity(), opening.cash()),
                reference,
                encoded);
        int rowDate = RowDates.encodeOpening(opening.id().getEpochDay());
        return change == null
                ? null
                : new OpeningEffects(change, BookingRecords.encodeBooking(buffer, opening, encoded, rowDate));
    }

    /** Also declines a rebooked trade, an amendment dated before its fill, and a correction that changes no row. */
    @Override
    public @Nullable AmendmentEffects planAmendment(
            Amendment amendment, HistoryRecord original, ReferenceView reference) {
        if (!RecordDecoder.isFill(original)
                || amendment.id().getEpochDay() < original.getTradeDate()
                || mayBeRebooked(amendment.id())
                || mayBeRebooked(amendment.originalId())) {
            return null;
        }
        Fill root = (Fill) CommandType.FILL.decodeBody(new ByteReader(
                original.getBuffer(), original.getKeyOffset(), original.getKeyLength() + original.getValueLength()));
        Chain chain = new Chain(root, original.getPosition(), 0, Chain.State.UNAMENDED);
        if (!chain.acceptsByFirstContents(amendment)) {
            return null;
        }
        // The only step counts from the amendment's own date, and replaces the fill's contents there.
        ChainTimeline.Step step = new ChainTimeline.Step(amendment, DEPTH);
        chain.setTimeline(new ChainTimeline(root, List.of(step)), step);
        return root.execution().equals(chain.getContents()) ? null : computeEffects(amendment, chain, reference);
    }

    private @Nullable AmendmentEffects computeEffects(Amendment amendment, Chain chain, ReferenceView reference) {
        EncodedChanges encoded = new EncodedChanges();
        Execution contents = chain.getContents();
        PreparedChange removed = evaluateChange(chain.getFirstContents(), true, reference, encoded);
        PreparedChange added = contents == null ? null : evaluateChange(contents, false, reference, encoded);
        if (removed == null || (contents != null && added == null)) {
            return null;
        }
        ChainLink link = new ChainLink(chain.getRootId(), DEPTH);
        return new AmendmentEffects(
                chain.getRootPosition(),
                removed,
                added,
                BookingRecords.encodeFirstAmendment(buffer, amendment, link, chain::encodeState, encoded));
    }

    private static @Nullable PreparedChange evaluateChange(
            Execution execution, boolean isRemoved, ReferenceView reference, EncodedChanges encoded) {
        return tryPrepareChange(
                execution.accountId(),
                execution.instrumentId(),
                units -> {
                    RowChange purchase = BookingContext.evaluateExecution(execution, units);
                    return isRemoved ? purchase.negate() : purchase;
                },
                reference,
                encoded);
    }

    /**
     * Also adds the change to {@code encoded}. Returns null if it is invalid, an ID is undefined, or the instrument's
     * units may still change.
     */
    private static @Nullable PreparedChange tryPrepareChange(
            int accountId,
            int instrumentId,
            Function<InstrumentUnits, RowChange> evaluator,
            ReferenceView reference,
            EncodedChanges encoded) {
        InstrumentView instruments = reference.instruments();
        int index = reference.findInstrumentIndex(accountId, instrumentId);
        if (index == KeyIndexer.NO_INDEX || !instruments.hasRows(index)) {
            return null;
        }
        InstrumentUnits units = instruments.getUnits(index);
        try {
            RowChange change = evaluator.apply(units);
            Delta delta = Delta.of(change, units, 0);
            encoded.addAppliedChange(change, units);
            return PreparedChange.of(accountId, instrumentId, index, delta.quantity(), delta.cash());
        } catch (RejectionException e) {
            return null;
        }
    }

    private boolean mayBeRebooked(FillId id) {
        buffer.clear();
        id.encode(buffer);
        return RebookedIds.mayBeRebooked(buffer.getArray(), 0, buffer.getLength());
    }
}
