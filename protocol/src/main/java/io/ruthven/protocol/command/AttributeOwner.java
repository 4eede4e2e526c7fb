package io.ruthven.protocol.command;

import java.util.Locale;

/** What has an attribute. The ordinal is the encoding. */
public enum AttributeOwner {
    ACCOUNT,
    INSTRUMENT;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
