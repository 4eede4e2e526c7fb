package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.state.collection.PersistentMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The immutable set of amendments whose chains do not reach a fill yet. */
public final class PendingAmendments {
    static final PendingAmendments EMPTY = new PendingAmendments(new PersistentMap<>(), new PersistentMap<>());

    private final PersistentMap<FillId, PendingAmendment> byId;
    private final PersistentMap<FillId, PersistentMap<FillId, Amendment>> byOriginalId;

    private PendingAmendments(
            PersistentMap<FillId, PendingAmendment> byId,
            PersistentMap<FillId, PersistentMap<FillId, Amendment>> byOriginalId) {
        this.byId = byId;
        this.byOriginalId = byOriginalId;
    }

    public Collection<PendingAmendment> getAll() {
        return byId.values();
    }

    public @Nullable PendingAmendment findAmendment(FillId id) {
        return byId.get(id);
    }

    /** Returns the amendments that name {@code originalId} directly. */
    public Collection<Amendment> getAmendmentsOf(FillId originalId) {
        return getSiblings(originalId).values();
    }

    public PendingAmendments withAmendment(PendingAmendment pending) {
        Amendment amendment = pending.amendment();
        FillId originalId = amendment.originalId();
        return new PendingAmendments(
                byId.put(amendment.id(), pending),
                byOriginalId.put(originalId, getSiblings(originalId).put(amendment.id(), amendment)));
    }

    public PendingAmendments withoutAmendment(Amendment amendment) {
        FillId originalId = amendment.originalId();
        PersistentMap<FillId, Amendment> siblings = getSiblings(originalId).remove(amendment.id());
        return new PendingAmendments(
                byId.remove(amendment.id()),
                siblings.size() == 0 ? byOriginalId.remove(originalId) : byOriginalId.put(originalId, siblings));
    }

    void encode(ByteWriter writer) {
        writer.writeList(byId.values(), PendingAmendment::encode);
    }

    static PendingAmendments decode(ByteReader reader) {
        PendingAmendments amendments = EMPTY;
        for (PendingAmendment pending : reader.readList(PendingAmendment::decode)) {
            amendments = amendments.withAmendment(pending);
        }
        return amendments;
    }

    private PersistentMap<FillId, Amendment> getSiblings(FillId originalId) {
        PersistentMap<FillId, Amendment> siblings = byOriginalId.get(originalId);
        return siblings == null ? new PersistentMap<>() : siblings;
    }
}
