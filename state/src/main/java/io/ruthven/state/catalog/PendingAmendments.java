package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.rows.collection.PersistentMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The immutable set of amendments whose chains do not reach a fill yet. */
public final class PendingAmendments {
    static final PendingAmendments EMPTY = new PendingAmendments(
            new PersistentMap<>(),
            new PersistentMap<>(),
            new PersistentMap<>(),
            new PersistentMap<>(),
            new PersistentMap<>());

    private final PersistentMap<FillId, PendingAmendment> byId;
    private final PersistentMap<FillId, PersistentMap<FillId, Amendment>> byOriginalId;
    private final PersistentMap<Integer, Integer> countsBySource;
    private final PersistentMap<Integer, Integer> countsByInstrument;

    /** Has only the attempts that a {@link PendingAmendment#position} does not tell. They outlive their dates' history. */
    private final PersistentMap<FillId, Attempt> firstAttemptsById;

    private PendingAmendments(
            PersistentMap<FillId, PendingAmendment> byId,
            PersistentMap<FillId, PersistentMap<FillId, Amendment>> byOriginalId,
            PersistentMap<Integer, Integer> countsBySource,
            PersistentMap<Integer, Integer> countsByInstrument,
            PersistentMap<FillId, Attempt> firstAttemptsById) {
        this.byId = byId;
        this.byOriginalId = byOriginalId;
        this.countsBySource = countsBySource;
        this.countsByInstrument = countsByInstrument;
        this.firstAttemptsById = firstAttemptsById;
    }

    public int getCount() {
        return byId.size();
    }

    public int countAmendments(int source) {
        return Objects.requireNonNullElse(countsBySource.get(source), 0);
    }

    public boolean namesInstrument(int instrumentId) {
        return countsByInstrument.get(instrumentId) != null;
    }

    public Collection<PendingAmendment> getAll() {
        return byId.values();
    }

    public @Nullable PendingAmendment findAmendment(FillId id) {
        return byId.get(id);
    }

    /** Returns null unless {@code id} is pending. */
    public @Nullable Attempt findFirstAttempt(FillId id) {
        PendingAmendment pending = byId.get(id);
        return pending == null
                ? null
                : Objects.requireNonNullElse(firstAttemptsById.get(id), new Attempt(pending.position(), 0));
    }

    public boolean awaitsOriginal(FillId originalId) {
        return byOriginalId.get(originalId) != null;
    }

    /** Returns the amendments that name {@code originalId} directly. */
    public Collection<Amendment> getAmendmentsOf(FillId originalId) {
        return getSiblings(originalId).values();
    }

    /** Returns whether more than {@code maxCount} amendments, including {@code id}, wait for the same missing booking. */
    public boolean hasLongerChain(FillId id, int maxCount) {
        // Amendments may name each other in a cycle.
        Set<FillId> ancestorIds = new HashSet<>();
        FillId rootId = id;
        for (PendingAmendment ancestor = byId.get(id);
                ancestor != null && ancestorIds.size() <= maxCount && ancestorIds.add(rootId);
                ancestor = byId.get(rootId)) {
            rootId = ancestor.amendment().originalId();
        }
        return countDescendants(rootId, maxCount + 1) > maxCount;
    }

    /** Returns the number of amendments that lead to {@code rootId}, up to the positive {@code maxCount}. */
    public int countDescendants(FillId rootId, int maxCount) {
        Set<FillId> memberIds = new HashSet<>();
        Queue<FillId> parentIds = new ArrayDeque<>(List.of(rootId));
        while (!parentIds.isEmpty()) {
            for (Amendment child : getAmendmentsOf(parentIds.remove())) {
                if (memberIds.add(child.id())) {
                    parentIds.add(child.id());
                }
                if (memberIds.size() == maxCount) {
                    return maxCount;
                }
            }
        }
        return memberIds.size();
    }

    public PendingAmendments withAmendment(PendingAmendment pending) {
        Amendment amendment = pending.amendment();
        FillId originalId = amendment.originalId();
        return new PendingAmendments(
                byId.put(amendment.id(), pending),
                byOriginalId.put(originalId, getSiblings(originalId).put(amendment.id(), amendment)),
                addToCount(countsBySource, amendment.id().source(), 1),
                addToCount(countsByInstrument, amendment.instrumentId(), 1),
                firstAttemptsById);
    }

    /** Requires that {@code id} is pending. */
    public PendingAmendments withFirstAttempt(FillId id, Attempt attempt) {
        return attempt.equals(findFirstAttempt(id))
                ? this
                : new PendingAmendments(
                        byId, byOriginalId, countsBySource, countsByInstrument, firstAttemptsById.put(id, attempt));
    }

    public PendingAmendments withoutAmendment(Amendment amendment) {
        FillId originalId = amendment.originalId();
        PersistentMap<FillId, Amendment> siblings = getSiblings(originalId).remove(amendment.id());
        return new PendingAmendments(
                byId.remove(amendment.id()),
                siblings.size() == 0 ? byOriginalId.remove(originalId) : byOriginalId.put(originalId, siblings),
                addToCount(countsBySource, amendment.id().source(), -1),
                addToCount(countsByInstrument, amendment.instrumentId(), -1),
                firstAttemptsById.remove(amendment.id()));
    }

    void encode(ByteWriter writer, int version) {
        writer.writeList(byId.values(), PendingAmendment::encodeWithChecks);
        if (Feature.ATTEMPT_ORDER.isActiveIn(version)) {
            for (PendingAmendment pending : byId.values()) {
                Objects.requireNonNull(findFirstAttempt(pending.amendment().id()))
                        .encode(writer);
            }
        }
    }

    static PendingAmendments decode(ByteReader reader, int version) {
        PendingAmendments amendments = EMPTY;
        for (PendingAmendment pending : reader.readList(PendingAmendment::decode)) {
            amendments = amendments.withAmendment(pending);
        }
        if (Feature.ATTEMPT_ORDER.isActiveIn(version)) {
            for (PendingAmendment pending : amendments.getAll()) {
                amendments = amendments.withFirstAttempt(pending.amendment().id(), Attempt.decode(reader));
            }
        }
        return amendments;
    }

    private PersistentMap<FillId, Amendment> getSiblings(FillId originalId) {
        PersistentMap<FillId, Amendment> siblings = byOriginalId.get(originalId);
        return siblings == null ? new PersistentMap<>() : siblings;
    }

    private static PersistentMap<Integer, Integer> addToCount(
            PersistentMap<Integer, Integer> counts, int key, int difference) {
        int count = Objects.requireNonNullElse(counts.get(key), 0) + difference;
        return count == 0 ? counts.remove(key) : counts.put(key, count);
    }
}
