// The versions of the rules that these programs follow.
export const RULES = 3;
/** What a host tells the keepers if it gives a module's outputs as the specification does. */
export const MODULE_RULES = 4;
