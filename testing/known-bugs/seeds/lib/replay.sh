# replay WORDS: makes attempts at the reproducer's case, and exits with 1 as soon as one fails with these words.
replay() {
    local attempt said
    for attempt in {0..39}; do
        said=$("$TIDEWARP_SIMULATOR" --case "$(dirname "$0")/case.ron" --attempt "$attempt" 2>&1 >/dev/null) && continue
        grep -F -m 1 -- "$1" <<<"$said" && exit 1
        echo "attempt $attempt failed in another way: $(grep -m 1 -A 1 . <<<"$said" | tr '\n' ' ')"
        exit 2
    done
    echo "no attempt failed"
}
