package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds a struct in Thrift's compact protocol. Field IDs must ascend in steps of at most 15. */
final class ThriftStruct {
    private static final int STOP = 0;
    private static final int I32 = 5;
    private static final int I64 = 6;
    private static final int BINARY = 8;
    private static final int LIST = 9;
    private static final int STRUCT = 12;
    private static final int LONG_LIST_SIZE = 15;

    private final ByteWriter fields = new ByteWriter();
    private int lastFieldId;

    ThriftStruct putInt(int fieldId, int value) {
        beginField(fieldId, I32).writeSignedVarLong(value);
        return this;
    }

    ThriftStruct putLong(int fieldId, long value) {
        beginField(fieldId, I64).writeSignedVarLong(value);
        return this;
    }

    ThriftStruct putString(int fieldId, String value) {
        beginField(fieldId, BINARY).writeString(value);
        return this;
    }

    ThriftStruct putBytes(int fieldId, byte[] value) {
        beginField(fieldId, BINARY).writeBytes(value);
        return this;
    }

    ThriftStruct putStruct(int fieldId, ThriftStruct value) {
        value.encode(beginField(fieldId, STRUCT));
        return this;
    }

    ThriftStruct putInts(int fieldId, List<Integer> values) {
        return putList(fieldId, I32, values, (value, writer) -> writer.writeSignedVarLong(value));
    }

    ThriftStruct putStrings(int fieldId, List<String> values) {
        return putList(fieldId, BINARY, values, (value, writer) -> writer.writeString(value));
    }

    ThriftStruct putStructs(int fieldId, List<ThriftStruct> values) {
        return putList(fieldId, STRUCT, values, ThriftStruct::encode);
    }

    ByteWriter encode(ByteWriter writer) {
        return writer.writeRaw(fields.getArray(), 0, fields.getLength()).writeByte(STOP);
    }

    private <T> ThriftStruct putList(int fieldId, int elementType, List<T> values, BiConsumer<T, ByteWriter> encoder) {
        beginField(fieldId, LIST).writeByte(Math.min(values.size(), LONG_LIST_SIZE) << 4 | elementType);
        if (values.size() >= LONG_LIST_SIZE) {
            fields.writeVarLong(values.size());
        }
        values.forEach(value -> encoder.accept(value, fields));
        return this;
    }

    private ByteWriter beginField(int fieldId, int type) {
        fields.writeByte((fieldId - lastFieldId) << 4 | type);
        lastFieldId = fieldId;
        return fields;
    }
}
