package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.DefinedSource;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Resend;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.rows.collection.PersistentMap;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an end of day must know of the sources beyond their open dates' totals, from version 3 on. Immutable. */
public final class SourceCatalog {
    static final SourceCatalog EMPTY = of(List.of(), List.of(), List.of(), List.of());

    private final List<Integer> knownSources;

    /** The key is the epoch day above the source. */
    private final PersistentMap<Long, Resend> resends;

    private final PersistentMap<Integer, DefinedSource> definitions;
    private final PersistentMap<Integer, SourceRecipes> recipes;

    private SourceCatalog(
            List<Integer> knownSources,
            PersistentMap<Long, Resend> resends,
            PersistentMap<Integer, DefinedSource> definitions,
            PersistentMap<Integer, SourceRecipes> recipes) {
        this.recipes = recipes;
        this.definitions = definitions;
        this.knownSources = knownSources;
        this.resends = resends;
    }

    /** Returns, in ascending order, the sources that had a booking at any closing of dates. */
    public List<Integer> getKnownSources() {
        return knownSources;
    }

    /** Returns the last logged resend of each open date and source. */
    public Collection<Resend> getResends() {
        return resends.values();
    }

    public SourceCatalog withResend(Resend resend) {
        return new SourceCatalog(
                knownSources,
                resends.put((resend.tradeDate().toEpochDay() << Short.SIZE) | resend.source(), resend),
                definitions,
                recipes);
    }

    /** Returns the defined sources in ascending order. */
    public List<DefinedSource> getDefinitions() {
        return List.copyOf(definitions.values());
    }

    public @Nullable DefinedSource findDefinition(int source) {
        return definitions.get(source);
    }

    public SourceCatalog withDefinition(DefinedSource source) {
        return new SourceCatalog(
                knownSources, resends, definitions.put(source.definition().source(), source), recipes);
    }

    public SourceRecipes getRecipes(int source) {
        return Objects.requireNonNullElseGet(recipes.get(source), () -> new SourceRecipes(source, new TreeMap<>()));
    }

    public SourceCatalog withRecipes(SourceRecipes sourceRecipes) {
        return new SourceCatalog(
                knownSources, resends, definitions, recipes.put(sourceRecipes.getSource(), sourceRecipes));
    }

    /** {@code statistics} are those from before the closing of the dates before {@code firstOpenDate}. */
    public SourceCatalog withClosing(LocalDate firstOpenDate, List<SourceStatistics> statistics) {
        return of(
                Stream.concat(knownSources.stream(), statistics.stream().map(SourceStatistics::source))
                        .distinct()
                        .sorted()
                        .toList(),
                getResends().stream()
                        .filter(resend -> !resend.tradeDate().isBefore(firstOpenDate))
                        .toList(),
                getDefinitions(),
                recipes.values().stream()
                        .map(source -> source.withClosing(firstOpenDate))
                        .toList());
    }

    void encode(ByteWriter writer, LogState log) {
        writer.writeList(knownSources, (source, output) -> output.writeShort(source))
                .writeList(getResends(), Resend::encodeBody);
        if (log.hasFeature(Feature.DEFINED_SOURCES)) {
            writer.writeList(getDefinitions(), DefinedSource::encode)
                    .writeList(recipes.values(), SourceRecipes::encode);
        }
    }

    static SourceCatalog decode(ByteReader reader, LogState log) {
        return of(
                reader.readList(ByteReader::readUnsignedShort),
                reader.readList(Resend::decodeBody),
                log.hasFeature(Feature.DEFINED_SOURCES) ? reader.readList(DefinedSource::decode) : List.of(),
                log.hasFeature(Feature.DEFINED_SOURCES) ? reader.readList(SourceRecipes::decode) : List.of());
    }

    private static SourceCatalog of(
            List<Integer> knownSources,
            List<Resend> resends,
            List<DefinedSource> definitions,
            List<SourceRecipes> recipes) {
        SourceCatalog catalog =
                new SourceCatalog(knownSources, new PersistentMap<>(), new PersistentMap<>(), new PersistentMap<>());
        for (Resend resend : resends) {
            catalog = catalog.withResend(resend);
        }
        for (DefinedSource definition : definitions) {
            catalog = catalog.withDefinition(definition);
        }
        for (SourceRecipes sourceRecipes : recipes) {
            catalog = catalog.withRecipes(sourceRecipes);
        }
        return catalog;
    }
}
