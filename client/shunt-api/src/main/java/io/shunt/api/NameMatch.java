package io.shunt.api;

/** How a {@code party} is compared with a shipper or consignee. Each constant matches all that the previous ones do. */
public enum NameMatch {
    /** The field is that name, apart from legal forms. */
    WHOLE_NAME,
    /** The name is some consecutive words of the field. */
    TOKENS,
    /** Also with one edit in one word of five or more letters, or without a middle name, patronymic or second surname. */
    FUZZY
}
