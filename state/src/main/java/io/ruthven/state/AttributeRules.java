package io.ruthven.state;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.rows.cut.AttributeTables;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.List;
import java.util.Objects;

/** Decides {@link SetAttributes}. It reads no value, so a sharded cluster leaves those of accounts to the shard servers. */
final class AttributeRules {
    private final Catalogs catalogs;
    private final ReferenceCatalog reference;

    AttributeRules(Catalogs catalogs) {
        this.catalogs = catalogs;
        reference = catalogs.getReference();
    }

    Result setAttributes(SetAttributes command) {
        Reason reason = findRejection(command);
        if (reason != Reason.NONE) {
            return Result.ofRejected(reason);
        }
        AttributeOwner owner = command.getOwner();
        for (String name : command.getNames()) {
            if (reference.getAttributes().findName(name) == null) {
                reference.setAttributes(reference.getAttributes().withName(owner, name));
            }
        }
        if (owner == AttributeOwner.ACCOUNT) {
            reference.markAccountValuesAsChanged();
        }
        if (owner == AttributeOwner.INSTRUMENT || catalogs.findShards() == null) {
            addNameIndexes(command).forEachChange((changes, id) -> {
                AttributeTables tables = reference.getAttributes();
                Attributes merged = tables.getAttributes(owner, id).withChanges(changes);
                reference.setAttributes(tables.withAttributes(owner, id, merged));
            });
        }
        return Result.ofApplied(catalogs.getLog().getPosition());
    }

    /** Returns an applied {@code command} with the indexes of its names, whichever indexes its sender stated. */
    SetAttributes addNameIndexes(SetAttributes command) {
        return command.withNameIndexes(command.getNames().stream()
                .map(name -> Objects.requireNonNull(reference.getAttributes().findName(name))
                        .index())
                .toList());
    }

    private Reason findRejection(SetAttributes command) {
        AttributeTables tables = reference.getAttributes();
        AttributeOwner owner = command.getOwner();
        List<AttributeName> definedNames = tables.getNames().stream()
                .filter(defined -> command.getNames().contains(defined.name()))
                .toList();
        if (definedNames.stream().anyMatch(defined -> defined.kind() != owner)) {
            return Reason.ATTRIBUTE_NAME_TAKEN;
        }
        if (tables.countNames(owner) + command.getNames().size() - definedNames.size() > Attributes.MAX_NAME_COUNT) {
            return Reason.TOO_MANY_ATTRIBUTES;
        }
        if (owner == AttributeOwner.ACCOUNT) {
            return command.streamIds().allMatch(reference::hasAccount) ? Reason.NONE : Reason.UNKNOWN_ACCOUNT;
        }
        if (command.streamIds().allMatch(reference::hasInstrument)) {
            return Reason.NONE;
        }
        return command.streamIds().anyMatch(reference::isRetired)
                ? Reason.INSTRUMENT_RETIRED
                : Reason.UNKNOWN_INSTRUMENT;
    }
}
