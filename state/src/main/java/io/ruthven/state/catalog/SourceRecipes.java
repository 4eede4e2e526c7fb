package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.IdRecipe;
import java.time.LocalDate;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The ID recipes of one source's trade dates. Immutable. */
public final class SourceRecipes {
    private final int source;
    private final NavigableMap<LocalDate, IdRecipe> recipesByDate;

    SourceRecipes(int source, NavigableMap<LocalDate, IdRecipe> recipesByDate) {
        this.source = source;
        this.recipesByDate = recipesByDate;
    }

    int getSource() {
        return source;
    }

    /** Returns the recipe of {@code tradeDate}, or else that of the latest earlier date that has one. */
    public @Nullable IdRecipe findRecipe(LocalDate tradeDate) {
        Map.Entry<LocalDate, IdRecipe> entry = recipesByDate.floorEntry(tradeDate);
        return entry == null ? null : entry.getValue();
    }

    public boolean isEmpty() {
        return recipesByDate.isEmpty();
    }

    public boolean hasAliases() {
        return recipesByDate.values().stream().anyMatch(IdRecipe::hasAliases);
    }

    /** Has no effect if {@code tradeDate} has a recipe of its own. */
    public SourceRecipes withRecipe(LocalDate tradeDate, IdRecipe recipe) {
        if (recipesByDate.containsKey(tradeDate)) {
            return this;
        }
        NavigableMap<LocalDate, IdRecipe> recipes = new TreeMap<>(recipesByDate);
        recipes.put(tradeDate, recipe);
        return new SourceRecipes(source, recipes);
    }

    /** Keeps what {@link #findRecipe} returns from {@code firstOpenDate} on. */
    SourceRecipes withClosing(LocalDate firstOpenDate) {
        LocalDate firstDate = Objects.requireNonNullElse(recipesByDate.floorKey(firstOpenDate), firstOpenDate);
        return new SourceRecipes(source, new TreeMap<>(recipesByDate.tailMap(firstDate, true)));
    }

    void encode(ByteWriter writer) {
        writer.writeShort(source)
                .writeList(
                        recipesByDate.entrySet(),
                        (entry, output) -> entry.getValue()
                                .encode(output.writeVarLong(entry.getKey().toEpochDay())));
    }

    static SourceRecipes decode(ByteReader reader) {
        SourceRecipes recipes = new SourceRecipes(reader.readUnsignedShort(), new TreeMap<>());
        reader.readList(input -> Map.entry(LocalDate.ofEpochDay(input.readVarLong()), IdRecipe.decode(input)))
                .forEach(entry -> recipes.recipesByDate.put(entry.getKey(), entry.getValue()));
        return recipes;
    }
}
