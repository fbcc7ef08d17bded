// The part of Prism that the page uses.
export interface Token {
  type: string;
  alias?: string | string[];
  content: Stream;
}
export type Stream = string | Token | Stream[];

declare const Prism: {
  languages: Record<string, object | undefined>;
  tokenize(text: string, grammar: object): Stream;
};
export default Prism;
