//! Reads what earlier releases stored. It runs only when something is opened, and hands on present forms.

pub mod rules;
