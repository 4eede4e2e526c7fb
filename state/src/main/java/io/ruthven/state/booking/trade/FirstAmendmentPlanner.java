package io.ruthven.state.booking.trade;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.BookingRecords;
import io.ruthven.state.booking.context.ChainLink;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.prepare.AmendmentEffects;
import io.ruthven.state.prepare.AmendmentPlanner;
import io.ruthven.state.prepare.InstrumentView;
import io.ruthven.state.prepare.ReferenceView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the rules of {@link TradeRules} that need no state, for an amendment of an unamended fill. It declines a
 * rejection, a rebooked trade, an amendment dated before its fill, and a correction that changes no row.
 */
public final class FirstAmendmentPlanner implements AmendmentPlanner {
    private static final int DEPTH = 1;

    private final ByteWriter buffer = new ByteWriter();

    @Override
    public @Nullable AmendmentEffects planAmendment(
            Amendment amendment, HistoryRecord original, ReferenceView reference) {
        if (!HistoryRecorder.isFill(original)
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
        try {
            return root.execution().equals(chain.getContents()) ? null : computeEffects(amendment, chain, reference);
        } catch (RejectionException e) {
            return null;
        }
    }

    private @Nullable AmendmentEffects computeEffects(Amendment amendment, Chain chain, ReferenceView reference) {
        EncodedChanges encoded = new EncodedChanges();
        Execution contents = chain.getContents();
        AmendmentEffects.Change removed = evaluateChange(chain.getFirstContents(), true, reference, encoded);
        AmendmentEffects.Change added = contents == null ? null : evaluateChange(contents, false, reference, encoded);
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

    /** Also adds the change to {@code encoded}. Returns null if an ID is undefined or the instrument's units may change. */
    private static AmendmentEffects.@Nullable Change evaluateChange(
            Execution execution, boolean isRemoved, ReferenceView reference, EncodedChanges encoded) {
        InstrumentView instruments = reference.instruments();
        int index = reference.findInstrumentIndex(execution.accountId(), execution.instrumentId());
        if (index == KeyIndexer.NO_INDEX || !instruments.hasRows(index)) {
            return null;
        }
        InstrumentUnits units = instruments.getUnits(index);
        RowChange purchase = BookingContext.evaluateExecution(execution, units);
        RowChange change = isRemoved ? purchase.negate() : purchase;
        Delta delta = Delta.of(change, units, 0);
        encoded.addAppliedChange(change, units);
        return AmendmentEffects.Change.of(
                delta.accountId(),
                delta.instrumentId(),
                index,
                delta.quantity(),
                delta.cash().high(),
                delta.cash().low());
    }

    private boolean mayBeRebooked(FillId id) {
        buffer.clear();
        id.encode(buffer);
        return RebookedIds.mayBeRebooked(buffer.getArray(), 0, buffer.getLength());
    }
}
