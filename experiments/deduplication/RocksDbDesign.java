import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** RocksDB with Bloom filters on files and memtables, direct I/O, and no write-ahead log or compression. */
final class RocksDbDesign implements Deduplicator {
    private final RocksDB database;
    private final WriteOptions writeOptions;
    private final byte[] value = new byte[VALUE_BYTES];

    RocksDbDesign(Path directory) throws RocksDBException {
        RocksDB.loadLibrary();
        Options options = new Options()
                .setCreateIfMissing(true)
                .setMaxBackgroundJobs(4)
                .setMaxWriteBufferNumber(4)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setUseDirectReads(true)
                .setUseDirectIoForFlushAndCompaction(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFilterPolicy(new BloomFilter(24))
                        .setBlockCache(new LRUCache(256L << 20)));
        database = RocksDB.open(options, directory.toString());
        writeOptions = new WriteOptions().setDisableWAL(true);
    }

    @Override
    public void processBatch(byte[] records, boolean[] duplicates) throws RocksDBException {
        for (int i = 0; i < BATCH_SIZE; i++) {
            int offset = i * RECORD_BYTES;
            duplicates[i] = database.get(records, offset, KEY_BYTES, value, 0, VALUE_BYTES) != RocksDB.NOT_FOUND;
            if (!duplicates[i]) {
                database.put(writeOptions, records, offset, KEY_BYTES, records, offset + KEY_BYTES, VALUE_BYTES);
            }
        }
    }

    @Override
    public void close() {
        database.close();
    }
}
