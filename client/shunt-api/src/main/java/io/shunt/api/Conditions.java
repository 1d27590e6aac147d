package io.shunt.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a rule or of a sweep's filter, as their author wrote them. All present conditions must hold. An
 * empty list is an absent condition, and any other list matches when one of its items does.
 *
 * @param scorer the scorer that {@code minScore} tests; null means {@link #DEFAULT_SCORER}
 * @param missing names of scan fields as in JSON, such as {@code hs_code}
 * @param exceptParty whole names of shippers and consignees that do not count for {@code party}
 * @param parcel exact values of the scan's {@code parcel}; only a sweep's filter may have it
 * @param match how {@code party} is compared; only {@link NameMatch#TOKENS} is allowed without it
 */
public record Conditions(
        List<String> party,
        List<String> keyword,
        List<String> hsPrefix,
        List<String> origin,
        List<String> destination,
        List<String> unNumber,
        @Nullable Long minWeightG,
        @Nullable Long maxWeightG,
        @Nullable Long minValueCents,
        @Nullable Long maxValueCents,
        @Nullable String scorer,
        @Nullable Integer minScore,
        List<String> missing,
        List<String> exceptParty,
        List<String> parcel,
        NameMatch match) {
    public static final String DEFAULT_SCORER = "risk";

    public Conditions {
        party = List.copyOf(party);
        keyword = List.copyOf(keyword);
        hsPrefix = List.copyOf(hsPrefix);
        origin = List.copyOf(origin);
        destination = List.copyOf(destination);
        unNumber = List.copyOf(unNumber);
        missing = List.copyOf(missing);
        exceptParty = List.copyOf(exceptParty);
        parcel = List.copyOf(parcel);
        requireNonNull(match, "match");
    }

    /** Creates conditions that compare {@code party} by {@link NameMatch#TOKENS}. */
    public Conditions(
            List<String> party,
            List<String> keyword,
            List<String> hsPrefix,
            List<String> origin,
            List<String> destination,
            List<String> unNumber,
            @Nullable Long minWeightG,
            @Nullable Long maxWeightG,
            @Nullable Long minValueCents,
            @Nullable Long maxValueCents,
            @Nullable String scorer,
            @Nullable Integer minScore,
            List<String> missing,
            List<String> exceptParty,
            List<String> parcel) {
        this(
                party,
                keyword,
                hsPrefix,
                origin,
                destination,
                unNumber,
                minWeightG,
                maxWeightG,
                minValueCents,
                maxValueCents,
                scorer,
                minScore,
                missing,
                exceptParty,
                parcel,
                NameMatch.TOKENS);
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Sets the present conditions. */
    public static final class Builder {
        private List<String> party = List.of();
        private List<String> exceptParty = List.of();
        private List<String> keyword = List.of();
        private List<String> hsPrefix = List.of();
        private List<String> origin = List.of();
        private List<String> destination = List.of();
        private List<String> unNumber = List.of();
        private List<String> missing = List.of();
        private List<String> parcel = List.of();
        private @Nullable Long minWeightG;
        private @Nullable Long maxWeightG;
        private @Nullable Long minValueCents;
        private @Nullable Long maxValueCents;
        private @Nullable String scorer;
        private @Nullable Integer minScore;
        private NameMatch match = NameMatch.TOKENS;

        private Builder() {}

        public Builder match(NameMatch match) {
            this.match = match;
            return this;
        }

        public Builder party(String... items) {
            party = List.of(items);
            return this;
        }

        public Builder exceptParty(String... items) {
            exceptParty = List.of(items);
            return this;
        }

        public Builder keyword(String... items) {
            keyword = List.of(items);
            return this;
        }

        public Builder hsPrefix(String... items) {
            hsPrefix = List.of(items);
            return this;
        }

        public Builder origin(String... items) {
            origin = List.of(items);
            return this;
        }

        public Builder destination(String... items) {
            destination = List.of(items);
            return this;
        }

        public Builder unNumber(String... items) {
            unNumber = List.of(items);
            return this;
        }

        public Builder missing(String... items) {
            missing = List.of(items);
            return this;
        }

        public Builder parcel(String... items) {
            parcel = List.of(items);
            return this;
        }

        public Builder minWeightG(@Nullable Long minWeightG) {
            this.minWeightG = minWeightG;
            return this;
        }

        public Builder maxWeightG(@Nullable Long maxWeightG) {
            this.maxWeightG = maxWeightG;
            return this;
        }

        public Builder minValueCents(@Nullable Long minValueCents) {
            this.minValueCents = minValueCents;
            return this;
        }

        public Builder maxValueCents(@Nullable Long maxValueCents) {
            this.maxValueCents = maxValueCents;
            return this;
        }

        public Builder scorer(@Nullable String scorer) {
            this.scorer = scorer;
            return this;
        }

        public Builder minScore(@Nullable Integer minScore) {
            this.minScore = minScore;
            return this;
        }

        public Conditions build() {
            return new Conditions(
                    party,
                    keyword,
                    hsPrefix,
                    origin,
                    destination,
                    unNumber,
                    minWeightG,
                    maxWeightG,
                    minValueCents,
                    maxValueCents,
                    scorer,
                    minScore,
                    missing,
                    exceptParty,
                    parcel,
                    match);
        }
    }
}
