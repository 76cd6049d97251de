//! What an hour is worth where a toll must be weighed against time. `journal/money.md` has the reasons.

use tidewarp_traffic::rules::{Class, Rules};

use crate::checks::Sample;

/// The words for the currencies in which [`Class::USUAL_VALUE_OF_TIME`] is about right.
const USUAL: &str = "usd eur gbp chf cad aud nzd sgd $ € £ ¢ us$ c$ ca$ a$ au$ nz$ s$ dollar dollars euro euros pound pounds \
                     sterling cent cents ct eurocent eurocents pence penny fr sfr us u s american canadian australian british uk";
/// Others, as far as they need telling from a remark in a heading.
const OTHERS: &str = "aed ars bdt bgn brl clp cny cop czk dkk egp hkd huf idr ils inr isk jpy kes krw mad mxn myr ngn nok pen \
                      php pkr pln rmb ron rsd rub sar sek thb try twd uah vnd zar yen yuan won rupees pesos kr rs ¥ ₹ ₩ ₽ ₺ ₫ 円 元";
/// If most tolls are more than this, in a currency that nothing names, they are hardly dollars, euros or pounds.
const MOST_USUAL_TOLL: f64 = 15.0;
const FIX: &str = "state what a vehicle would pay to save an hour, by importing with --vot, or with a `vot` for each class in \
                   a list of tables";

fn words(text: &str) -> Vec<String> {
    let words = text.split(|letter: char| letter.is_ascii_digit() || " .,-_/()".contains(letter));
    words.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

fn is_among(word: &str, list: &str) -> bool {
    list.split(' ').any(|known| known == word)
}

/// The currency that the unit of a heading such as `toll (JPY)` names.
pub(crate) fn currency_in(unit: &str) -> Option<String> {
    words(unit).into_iter().find(|word| is_among(word, OTHERS)).map(|word| word.to_uppercase())
}

/// A guess to list, if a class that pays a toll has no value of time. In a currency that the usual value is not made
/// for, that is a problem instead, which comes with its fix.
pub fn weigh_tolls(rules: &Rules, currency: Option<&str>) -> Result<Option<String>, (String, &'static str)> {
    let (cars, usual) = ([Class::named("car")], Class::USUAL_VALUE_OF_TIME);
    let classes = if rules.classes.is_empty() { &cars[..] } else { &rules.classes };
    let pays = |id| rules.tolls.iter().any(|toll| toll.price > 0.0 && toll.classes.has(id));
    let unvalued = classes.iter().zip(0..).filter(|&(class, id)| class.value_of_time.is_none() && pays(id));
    let names = Vec::from_iter(unvalued.clone().map(|(class, _)| format!("`{}`", class.name))).join(", ");
    // Trucks pay much more than cars, so the class that pays least tells.
    let middle_toll =
        |(_, id)| Sample::of(rules.tolls.iter().filter(|it| it.classes.has(id)).map(|it| it.price));
    let least = unvalued.filter_map(middle_toll).map(|tolls| tolls.median()).fold(f64::MAX, f64::min);
    match currency {
        _ if names.is_empty() => Ok(None),
        Some(currency) if !words(currency).iter().all(|word| is_among(word, USUAL)) => Err((
            format!("the tolls are in {currency}, and nothing says what an hour is worth in that to {names}"),
            FIX,
        )),
        None if least > MOST_USUAL_TOLL => Err((
            format!(
                "a usual toll is {least}, in a currency that nothing names, and nothing says what an hour is worth in that to {names}"
            ),
            FIX,
        )),
        _ => Ok(Some(format!(
            "an hour is worth {usual} in the tolls' unit to {names}, as it might in dollars, euros or pounds, since nothing \
             says (--vot, or `vot` in a list of tables)"
        ))),
    }
}
