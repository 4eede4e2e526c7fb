package io.ruthven.tables.publish;

import io.ruthven.export.CsvExporter;
import io.ruthven.export.CutDescription;
import io.ruthven.export.ExportColumn;
import io.ruthven.protocol.cut.Cut;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Publishes each cut as a table of its own, and the newest through a view. A slice is one transaction, in which a row of
 * {@code NAME_slices} excludes a second copy. One more transaction makes the cut visible.
 */
public final class PostgresDestination implements Destination {
    private static final int PARALLELISM = 8;

    /** The longest derived name must fit PostgreSQL's 63 bytes, beyond which it truncates silently. */
    private static final Pattern NAME_PATTERN = Pattern.compile("[a-z_][a-z0-9_]{0,31}");

    private static final String CUT_COLUMNS =
            "position, row_count, checksum, cut_time, marks_version, cluster_id, cut_format, slice_count";
    private static final String LOCK_NOT_AVAILABLE = "55P03";
    private static final String DEPENDENT_OBJECTS_EXIST = "2BP01";

    private final PostgresConnections connections;
    private final String name;
    private final Duration timeout;
    private final String location;

    /** A row of {@code NAME_loads}. */
    private record Load(CutDescription cut, boolean isPublished) {}

    private PostgresDestination(PostgresConnections connections, String name, Duration timeout) {
        this.connections = connections;
        this.name = name;
        this.timeout = timeout;
        location = connections.getLocation() + " (" + name + ")";
    }

    /**
     * Connects, and creates the bookkeeping tables of the view {@code name} if they are missing.
     *
     * @throws IllegalArgumentException if {@code url} or {@code name} is malformed
     */
    public static PostgresDestination open(String url, String name, Duration timeout) throws IOException {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("table name '" + name + "' must match " + NAME_PATTERN);
        }
        PostgresDestination destination = new PostgresDestination(new PostgresConnections(url, timeout), name, timeout);
        destination.runExclusively("prepare the tables of " + name, destination::createTables);
        return destination;
    }

    @Override
    public int getParallelism() {
        return PARALLELISM;
    }

    @Override
    public Optional<SliceWriter> startCut(Cut part) throws IOException {
        CutDescription cut = CutDescription.of(part);
        Load load = runExclusively("start the cut at position " + cut.position(), connection -> {
            for (Load stored : readLoads(connection)) {
                Publications.requireSameLineage(location, stored.cut, cut);
                if (stored.cut.position() == cut.position()) {
                    Publications.requireSameCut(location, stored.cut, cut);
                    return stored;
                }
            }
            return createLoad(connection, cut, ExportColumn.appendAttributes(ExportColumn.PUBLISHED, part));
        });
        if (load.isPublished) {
            return Optional.empty();
        }
        CsvExporter exporter = CsvExporter.forSlices(part);
        return Optional.of((slice, encoderCount) -> connections.runTransaction(
                "write slice " + slice.getSlices().first(),
                connection -> copySlice(connection, exporter, slice, encoderCount)));
    }

    @Override
    public CutDescription commitCut(long position) throws IOException {
        return runExclusively("finish the cut at position " + position, connection -> {
            List<Load> loads = readLoads(connection);
            Load load = loads.stream()
                    .filter(stored -> stored.cut.position() == position)
                    .findAny()
                    .orElseThrow(() -> Publications.describeAbsentCut(location, position));
            if (load.isPublished) {
                return load.cut;
            }
            Publications.requireAllSlices(location, load.cut, readRowCounts(connection, position));
            executeStatement(
                    connection,
                    "ALTER TABLE " + formatTable(position, false) + " RENAME TO " + formatTable(position, true));
            executeStatement(
                    connection, "UPDATE " + name + "_loads SET published_at = now() WHERE position = ?", position);
            if (loads.stream()
                    .noneMatch(
                            other -> other.isPublished && Publications.OLDEST_FIRST.compare(other.cut, load.cut) > 0)) {
                // A view's definition ignores a reader's snapshot, which may have only some slices. It then gets no
                // row.
                executeStatement(
                        connection,
                        "CREATE OR REPLACE VIEW \"" + name + "\" AS SELECT " + position
                                + "::bigint AS position, " + formatViewColumns(connection, position) + " FROM "
                                + formatTable(position, true) + " WHERE EXISTS (SELECT FROM " + name
                                + "_cuts WHERE position = " + position + ")");
            }
            return load.cut;
        });
    }

    @Override
    public void deleteOldCuts(CutDescription current, int keptCount) throws IOException {
        runExclusively("delete old cuts", connection -> {
            List<Load> loads = readLoads(connection);
            List<CutDescription> published =
                    loads.stream().filter(Load::isPublished).map(Load::cut).toList();
            List<Long> unfinished = loads.stream()
                    .filter(load -> !load.isPublished)
                    .map(load -> load.cut.position())
                    .toList();
            executeStatement(connection, "SET LOCAL lock_timeout = 100");
            for (long position : Publications.selectExpiredPositions(current, keptCount, published, unfinished)) {
                tryDropCut(connection, position, !unfinished.contains(position));
            }
            return true;
        });
    }

    @Override
    public void close() throws IOException {
        connections.close();
    }

    /** Even CREATE TABLE IF NOT EXISTS fails if it runs concurrently. */
    private <T> T runExclusively(String operation, PostgresConnections.Transaction<T> transaction) throws IOException {
        return connections.runTransaction(operation, connection -> {
            executeStatement(connection, "SELECT pg_advisory_xact_lock(?)", (long) ("ruthven." + name).hashCode());
            return transaction.runStatements(connection);
        });
    }

    /** Returns whether they were missing. Replacing the view would wait for its readers. */
    private boolean createTables(Connection connection) throws SQLException {
        try (PreparedStatement query = prepareStatement(
                        connection,
                        "SELECT FROM pg_tables WHERE schemaname = current_schema() AND tablename = ?",
                        name + "_loads");
                ResultSet rows = query.executeQuery()) {
            if (rows.next()) {
                return false;
            }
        }
        executeStatement(connection, """
                CREATE TABLE NAME_loads (position bigint PRIMARY KEY, row_count bigint NOT NULL, checksum text NOT NULL,
                    cut_time timestamptz NOT NULL, marks_version text, cluster_id uuid NOT NULL, cut_format integer NOT NULL,
                    slice_count integer NOT NULL, published_at timestamptz);
                CREATE TABLE NAME_slices (position bigint REFERENCES NAME_loads ON DELETE CASCADE, slice integer,
                    row_count bigint NOT NULL, PRIMARY KEY (position, slice));
                CREATE VIEW NAME_cuts AS SELECT * FROM NAME_loads WHERE published_at IS NOT NULL
                """.replace("NAME", name));
        return true;
    }

    private Load createLoad(Connection connection, CutDescription cut, List<ExportColumn> columns) throws SQLException {
        executeStatement(
                connection,
                "INSERT INTO " + name + "_loads (" + CUT_COLUMNS + ") VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
                cut.position(),
                cut.rowCount(),
                cut.checksum(),
                cut.timestamp().atOffset(ZoneOffset.UTC),
                cut.marksVersion(),
                cut.clusterId(),
                cut.cutFormat(),
                cut.sliceCount());
        executeStatement(
                connection,
                columns.stream()
                        .map(PostgresDestination::defineColumn)
                        .collect(Collectors.joining(
                                ", ", "CREATE TABLE " + formatTable(cut.position(), false) + " (", ")")));
        return new Load(cut, false);
    }

    /** Returns false if the slice is stored already. The INSERT waits for a concurrent writer of the same slice. */
    private boolean copySlice(Connection connection, CsvExporter exporter, Cut slice, int encoderCount)
            throws SQLException, IOException {
        int index = slice.getSlices().first();
        String insert = "INSERT INTO " + name + "_slices VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
        if (executeStatement(connection, insert, slice.getPosition(), index, slice.getLocalRowCount()) == 0) {
            return false;
        }
        CopyIn copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + formatTable(slice.getPosition(), false) + " FROM STDIN (FORMAT csv)");
        try {
            exporter.writeSlice(slice, encoderCount, new CopyStream(connection, copy));
        } catch (IOException e) {
            throw new SQLException(e.getMessage(), e.getCause());
        }
        long rowCount = copy.endCopy();
        if (rowCount != slice.getLocalRowCount()) {
            throw new SQLException("COPY stored " + rowCount + " rows, expected " + slice.getLocalRowCount());
        }
        return true;
    }

    /** A table that a query or a user's view still uses is left for the next publication. */
    private void tryDropCut(Connection connection, long position, boolean isPublished) throws SQLException {
        var savepoint = connection.setSavepoint();
        try {
            executeStatement(connection, "DROP TABLE IF EXISTS " + formatTable(position, isPublished));
            executeStatement(connection, "DELETE FROM " + name + "_loads WHERE position = ?", position);
        } catch (SQLException e) {
            if (!LOCK_NOT_AVAILABLE.equals(e.getSQLState()) && !DEPENDENT_OBJECTS_EXIST.equals(e.getSQLState())) {
                throw e;
            }
            connection.rollback(savepoint);
        }
    }

    private List<Load> readLoads(Connection connection) throws SQLException {
        List<Load> loads = new ArrayList<>();
        try (PreparedStatement query = prepareStatement(
                        connection, "SELECT " + CUT_COLUMNS + ", published_at IS NOT NULL FROM " + name + "_loads");
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                loads.add(new Load(
                        new CutDescription(
                                rows.getLong(1),
                                rows.getLong(2),
                                rows.getString(3),
                                rows.getObject(4, OffsetDateTime.class).toInstant(),
                                rows.getString(5),
                                rows.getObject(6, UUID.class),
                                rows.getInt(7),
                                rows.getInt(8)),
                        rows.getBoolean(9)));
            }
        }
        return loads;
    }

    private Map<Integer, Long> readRowCounts(Connection connection, long position) throws SQLException {
        Map<Integer, Long> rowCounts = new HashMap<>();
        try (PreparedStatement query = prepareStatement(
                        connection, "SELECT slice, row_count FROM " + name + "_slices WHERE position = ?", position);
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                rowCounts.put(rows.getInt(1), rows.getLong(2));
            }
        }
        return rowCounts;
    }

    /** A view can only gain columns, at its end. An attribute that the cut lacks, as after a restore, stays as null. */
    private String formatViewColumns(Connection connection, long position) throws SQLException {
        List<String> tableColumns = readColumns(connection, formatTable(position, true));
        return Stream.concat(readColumns(connection, '"' + name + '"').stream().skip(1), tableColumns.stream())
                .distinct()
                .map(column -> tableColumns.contains(column) ? column : "NULL::text AS " + column)
                .collect(Collectors.joining(", "));
    }

    /** Returns the names in order, quoted where SQL needs it; none if {@code relation} does not exist. */
    private static List<String> readColumns(Connection connection, String relation) throws SQLException {
        List<String> columns = new ArrayList<>();
        try (PreparedStatement query = prepareStatement(
                        connection,
                        "SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
                        relation);
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                columns.add(rows.getString(1));
            }
        }
        return columns;
    }

    private String formatTable(long position, boolean isPublished) {
        return name + "_" + position + (isPublished ? "" : "_partial");
    }

    /** A numeric without a precision is exact for every amount. */
    private static String defineColumn(ExportColumn column) {
        String type = column instanceof ExportColumn.Id
                ? "integer"
                : column instanceof ExportColumn.Text ? "text" : "numeric";
        return '"' + column.name().replace("\"", "\"\"") + "\" " + type;
    }

    /** Returns the number of changed rows. */
    private static int executeStatement(Connection connection, String sql, @Nullable Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
            statement.execute();
            return statement.getUpdateCount();
        }
    }

    private static PreparedStatement prepareStatement(Connection connection, String sql, @Nullable Object... parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    /** A socket's timeout applies only to reads, so this stream aborts a write to a server that has stopped reading. */
    private final class CopyStream extends OutputStream {
        private final Connection connection;
        private final CopyIn copy;

        CopyStream(Connection connection, CopyIn copy) {
            this.connection = connection;
            this.copy = copy;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            CompletableFuture<Boolean> isOnTime = new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS);
            var unused = isOnTime.thenAccept(result -> {
                if (!result) {
                    PostgresConnections.abortConnection(connection);
                }
            });
            try {
                copy.writeToCopy(bytes, offset, length);
            } catch (SQLException e) {
                throw new IOException(
                        isOnTime.isDone() ? "no progress for " + timeout.toMillis() + " ms" : e.getMessage(), e);
            } finally {
                isOnTime.complete(true);
            }
        }
    }
}
