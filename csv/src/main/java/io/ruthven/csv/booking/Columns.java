package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;

/** The columns that several inputs share, each with the headers that brokers commonly use for it. */
public final class Columns {
    public static final CsvColumn TRADE_DATE = CsvColumn.ofText("trade_date", "trading_date", "business_date");
    public static final CsvColumn ORIGINAL_TRADE_DATE = CsvColumn.ofText("original_trade_date", "orig_trade_date");
    public static final CsvColumn GROUP_ID = CsvColumn.ofText("group_id");
    public static final CsvColumn QUANTITY = CsvColumn.ofAmount(
            "quantity",
            "qty",
            "shares",
            "last_qty",
            "fill_quantity",
            "fill_qty",
            "filled_quantity",
            "filled_qty",
            "executed_quantity",
            "exec_qty");
    public static final CsvColumn PRICE = CsvColumn.ofNumber(
            "price", "trade_price", "t_price", "last_px", "fill_price", "execution_price", "exec_price");
    public static final CsvColumn CURRENCY = CsvColumn.ofText(
            "currency", "ccy", "currency_code", "currency_primary", "price_currency", "trade_currency");
    public static final CsvColumn MULTIPLIER = CsvColumn.ofAmount("multiplier", "contract_multiplier", "point_value");

    private Columns() {}
}
