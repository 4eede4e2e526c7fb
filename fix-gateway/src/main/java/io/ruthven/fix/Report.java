package io.ruthven.fix;

import java.util.ArrayList;
import quickfix.Field;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.StringField;
import quickfix.field.MsgType;

/**
 * A message that also keeps its body fields in wire order. It accepts repeated tags, so that repeating groups, a venue's
 * own included, need no data dictionary; QuickFIX/J would otherwise reject the whole report.
 */
final class Report extends Message {
    private static final long serialVersionUID = 1;
    private static final int TYPICAL_FIELD_COUNT = 32;

    private final transient FieldList body = new FieldList(new ArrayList<>(TYPICAL_FIELD_COUNT));

    static Report parse(String text) throws InvalidMessage {
        Report report = new Report();
        report.fromString(text, null, null, false);
        return report;
    }

    FieldList getBody() {
        return body;
    }

    String getMessageType() {
        return getHeader().getOptionalString(MsgType.FIELD).orElse("");
    }

    /** The parser calls this overload to refuse a repeated tag. */
    @Override
    public boolean isSetField(Field<?> field) {
        return false;
    }

    @Override
    public void setField(StringField field) {
        body.fields().add(field);
        super.setField(field);
    }
}
