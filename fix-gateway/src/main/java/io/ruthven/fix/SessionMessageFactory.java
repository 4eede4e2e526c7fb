package io.ruthven.fix;

import org.jspecify.annotations.Nullable;
import quickfix.Field;
import quickfix.Group;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.field.MsgType;

/**
 * Creates messages that accept repeated tags, so that a Logon with repeating groups needs no data dictionary.
 */
final class SessionMessageFactory implements MessageFactory {
    private static final class RepeatedTagMessage extends Message {
        private static final long serialVersionUID = 1;

        /** The parser calls this overload to refuse a repeated tag. */
        @Override
        public boolean isSetField(Field<?> field) {
            return false;
        }
    }

    @Override
    public Message create(String beginString, String messageType) {
        Message message = new RepeatedTagMessage();
        message.getHeader().setString(MsgType.FIELD, messageType);
        return message;
    }

    /** Returns null, which the interface specifies for a group without a generated class. */
    @Override
    public @Nullable Group create(String beginString, String messageType, int countTag) {
        return null;
    }
}
