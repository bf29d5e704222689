// The versions of the rules that these programs follow.
export const RULES = 3;
/** What a host tells the keepers if it gives a module's outputs as the specification does. */
export const MODULE_RULES = 4;
/** What it tells them if it also takes a pool, surprise, and a class that is too small for committees. */
export const MARKET_RULES = 5;
